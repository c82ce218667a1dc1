#pragma once

namespace nearcut {

/// An attribute of the axis `region`: a JSON array of texts. The coordinates are indices into it,
/// so a selection of regions needs no change of it. Writers replace the coordinates by the texts.
inline constexpr const char* kRegionLabelsAttribute = "region_labels";

}  // namespace nearcut
