#pragma once

#include <cstdint>
#include <string>

namespace nearcut {

/// Returns the key that marks a catalog in which nodes with `protocol_version` have registered. To
/// earlier releases it is an unknown data record, so they change no dataset and collect no garbage.
[[nodiscard]] std::string get_catalog_format_key(std::uint32_t protocol_version);

/// Returns the value of the liveness keys of this release. It is empty before protocol version 3.
[[nodiscard]] std::string format_liveness_value();

}  // namespace nearcut
