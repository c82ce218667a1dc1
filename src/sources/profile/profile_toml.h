#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "grid/dataset.h"
#include "sources/profile/open_question.h"
#include "sources/profile/source_profile.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument for malformed TOML, an unknown key or an invalid value.
/// `description` names the document in the message.
[[nodiscard]] Result<SourceProfile> parse_source_profile(std::string_view text,
                                                         std::string_view description);

/// Returns the value of Dataset::source_profile. It lacks the kinds and scales, which are members
/// of the dataset's variables.
[[nodiscard]] std::string format_stored_profile(SourceProfile profile);

[[nodiscard]] Result<SourceProfile> parse_stored_profile(const Dataset& dataset);

/// Returns the whole profile of `dataset` for a user, who can pass it to parse_source_profile().
/// Comments state how the last step of each variable decodes.
[[nodiscard]] Result<std::string> format_dataset_profile(
    const Dataset& dataset, const std::vector<OpenQuestion>& questions = {});

}  // namespace nearcut
