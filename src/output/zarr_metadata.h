#pragma once

#include <cstdint>
#include <vector>

#include "base/json.h"
#include "result/description.h"

// The documents of a Zarr v2 group, as an object that maps each key of the store to its document.

namespace nearcut {

inline constexpr const char* kConsolidatedMetadataKey = ".zmetadata";

/// Returns the documents of a group without arrays.
[[nodiscard]] Json describe_zarr_group(const Attributes& attributes);

/// Adds the documents of an uncompressed array to `metadata`.
void add_zarr_array(const ResultVariable& variable, const std::vector<std::int64_t>& shape,
                    const std::vector<std::int64_t>& chunk_shape, const Json& fill_value,
                    Json& metadata);

/// Returns the `fill_value` of a data variable. Other arrays have null.
[[nodiscard]] Json get_zarr_fill_value(const ResultVariable& variable);

/// Returns the document of kConsolidatedMetadataKey.
[[nodiscard]] Json consolidate_zarr_metadata(Json metadata);

}  // namespace nearcut
