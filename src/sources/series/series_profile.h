#pragma once

#include <optional>
#include <set>
#include <string>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Like --variables, --standard-name ignores the letter case of a variable. Returns `profile` with
/// those variables spelled as in the source at `path`.
[[nodiscard]] SourceProfile match_standard_name_keys(SourceProfile profile,
                                                     const std::filesystem::path& path);

/// The profile with which one command reads a series, and the one that it stores afterwards.
class SeriesProfile {
 public:
  /// Applies `changes` to the stored profile of `existing`, unless that is nullptr or `changes`
  /// replace it.
  [[nodiscard]] static Result<SeriesProfile> create(const SourceProfile& changes,
                                                    bool replaces_stored_profile,
                                                    const Dataset* existing);

  [[nodiscard]] const SourceProfile& get_profile() const { return profile_; }

  /// Sets the standard names, kinds and scales that the profile states.
  void apply_to_stored_variables(Dataset& dataset) const;

  /// Sets the kind and the scale, which the profile states or else ingest proposes.
  /// `first_packing` is that of the first file with the variable.
  void apply_to_new_variable(const Packing& first_packing,
                             std::optional<std::pair<double, double>> value_range,
                             DatasetVariable& variable) const;

  /// Records the names of the arrays, and the attributes that the profile has replaced.
  void record_file(const CfFile& file);

  /// Returns ErrorCode::invalid_argument if the changes name a variable that is nowhere else.
  [[nodiscard]] Status check_names() const;

  /// Returns the value of Dataset::source_profile.
  [[nodiscard]] std::string format_for_storage() const;

 private:
  void apply_stated_meaning(DatasetVariable& variable) const;

  SourceProfile changes_;
  /// `profile_` before any file was recorded.
  SourceProfile initial_profile_;
  SourceProfile profile_;
  std::set<std::string> known_names_;
};

}  // namespace nearcut
