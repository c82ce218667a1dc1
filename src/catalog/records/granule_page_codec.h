#pragma once

#include "catalog/records/dataset.pb.h"
#include "grid/swath/granule_page.h"

namespace nearcut {

void encode_granule_page(const GranulePage& page, dataset_proto::GranulePage& output);
[[nodiscard]] GranulePage decode_granule_page(const dataset_proto::GranulePage& input);

}  // namespace nearcut
