#pragma once

#include <string>

namespace nearcut {

/// Returns the key that marks a catalog in which nodes of this release have registered. To earlier
/// releases it is an unknown data record, so they change no dataset and collect no garbage.
[[nodiscard]] std::string get_catalog_format_key();

}  // namespace nearcut
