#pragma once

#include <string>
#include <string_view>

#include "catalog/records/data_catalog.h"
#include "net/user.h"

namespace nearcut {

class DataService;

/// The dataset of a URL, which is written as "NAME", "NAME@VERSION" or "NAME@TAG".
struct VersionedName {
  enum class Kind : std::uint8_t { latest, number, tag };

  Kind kind = Kind::latest;
  VersionRecord record;
};

/// Finds the version that `text` denotes now, if `user` has access to the dataset. May block.
[[nodiscard]] Result<VersionedName> resolve_versioned_name(DataService& data, std::string_view text,
                                                           const User& user);

}  // namespace nearcut
