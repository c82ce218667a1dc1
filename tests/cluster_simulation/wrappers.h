#pragma once

#include <array>
#include <string_view>

namespace nearcut::cluster_simulation {

/// The bugs that wrappers.cc can add to the product.
inline constexpr std::array<std::string_view, 4> kMutationNames = {
    "ignore_write_token", "collect_unknown_files", "ignore_emptied_disk", "trust_one_witness"};

struct WrapperOptions {
  /// Empty, or one of kMutationNames.
  std::string_view mutation;
  /// The datasets are too small to reach the admission of large queries otherwise.
  bool are_all_queries_large = false;
};

inline constinit WrapperOptions wrapper_options;

}  // namespace nearcut::cluster_simulation
