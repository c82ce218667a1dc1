#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sources/cf/cf_file.h"
#include "sources/lint/field_values.h"

namespace nearcut {

/// Finds the questions that a profile leaves open about the files of a series. It may read values,
/// but nothing that it finds changes one.
class SourceLinter {
 public:
  /// `existing` is the dataset that the series continues, or nullptr.
  SourceLinter(SourceProfile profile, const Dataset* existing, bool is_swath = false);

  /// `file` is the result of decode_cf_file() for `source`.
  [[nodiscard]] Status check_file(const std::string& path, const ArraySource& source,
                                  const CfFile& file);

  /// Keeps `question` unless it is absent, or an earlier one has its subject.
  void add_question(std::optional<OpenQuestion> question, const std::string& path);

  [[nodiscard]] const std::vector<OpenQuestion>& get_questions() const { return questions_; }

  /// Returns the argument of propose_variable_meaning() for a variable of the files.
  [[nodiscard]] std::optional<std::pair<double, double>> find_value_range(
      const std::string& name) const;

 private:
  struct VariableHistory {
    bool is_stored = false;
    /// Those of the existing dataset, or else of the first file.
    std::optional<std::string> units;
    std::vector<std::string> unapplied_packing_names;
    std::optional<Packing> last_packing;
    std::int64_t file_count = 0;
    ValueSummary sample;
  };

  [[nodiscard]] Status check_variable(const SourceArray& array, const CfFile& file);
  void add_question(std::optional<OpenQuestion> question) {
    add_question(std::move(question), path_);
  }

  const SourceProfile profile_;
  const bool has_stored_grid_;
  const bool is_swath_;
  std::string path_;
  std::map<std::string, VariableHistory> histories_;
  std::vector<OpenQuestion> questions_;
};

}  // namespace nearcut
