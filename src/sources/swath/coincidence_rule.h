#pragma once

#include <cstdint>

namespace nearcut {

/// Decides about granules whose pixels coincide although they may be different observations, as
/// when the granules name different platforms.
enum class CoincidenceRule : std::uint8_t { refuse, repeated, distinct };

}  // namespace nearcut
