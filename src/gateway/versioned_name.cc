#include "gateway/versioned_name.h"

#include "grid/tag_name.h"
#include "replica/data_service.h"
#include "replica/version_resolver.h"
#include "service/path_parameters.h"

namespace nearcut {

Result<VersionedName> resolve_versioned_name(DataService& data, std::string_view text,
                                             const User& user) {
  const std::string name(text.substr(0, text.find('@')));
  VersionedName::Kind kind = VersionedName::Kind::latest;
  std::optional<std::int64_t> version;
  if (name.size() < text.size()) {
    const std::string suffix(text.substr(name.size() + 1));
    kind = is_tag_name(suffix) ? VersionedName::Kind::tag : VersionedName::Kind::number;
    NEARCUT_ASSIGN_OR_RETURN(version, kind == VersionedName::Kind::tag
                                          ? data.resolve_tag(user, name, suffix)
                                          : parse_index_parameter("version", suffix));
  }
  Result<VersionRecord> record = data.get_version_resolver().find_queried_version(name, version);
  NEARCUT_RETURN_IF_ERROR(data.check_dataset_access(name, user));
  NEARCUT_RETURN_IF_ERROR(record);
  return VersionedName{kind, *std::move(record)};
}

}  // namespace nearcut
