#include "cli/source_options.h"

#include "base/file.h"
#include "sources/profile/profile_options.h"
#include "sources/profile/profile_toml.h"

namespace nearcut {

Command add_source_options(Command command) {
  command.parameters.push_back(
      {.name = "--profile",
       .help =
           "A source profile in TOML, instead of the stored one; the next options set its fields",
       .value_name = "FILE"});
  for (const ProfileOption& option : list_profile_options()) {
    command.parameters.push_back({.name = option.name,
                                  .help = option.help,
                                  .value_name = option.value_name,
                                  .is_repeated = true});
  }
  return command;
}

Result<SeriesOptions> parse_source_options(const Arguments& arguments) {
  SourceProfile file_profile;
  if (arguments.has_value("--profile")) {
    const std::string path = arguments.get_text("--profile");
    NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
    NEARCUT_ASSIGN_OR_RETURN(file_profile,
                             parse_source_profile(text, fmt::format("profile '{}'", path)));
  }
  SourceProfile changes;
  for (const ProfileOption& option : list_profile_options()) {
    for (const std::string& text : arguments.get_texts(option.name)) {
      NEARCUT_RETURN_IF_ERROR(apply_profile_option(option.name, text, changes));
    }
  }
  return SeriesOptions{.cf_options = {merge_source_profiles(file_profile, changes)},
                       .replaces_stored_profile = arguments.has_value("--profile")};
}

}  // namespace nearcut
