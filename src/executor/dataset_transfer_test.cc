#include "executor/dataset_transfer.h"

#include <gtest/gtest.h>

#include "catalog/records/dataset_codec.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

TEST(DatasetTransferTest, SendsAFineGridInAQuarterOfItsSize) {
  Dataset dataset = describe_synthetic_dataset(10'304, 0.01, /*seed=*/1).value();
  dataset.name = dataset.uuid = "sst";
  dataset.version = 1;
  dataset.extents = {{{0, 10'304}, "first"}};
  const std::string bytes = serialize_dataset(dataset);

  Block packed = pack_dataset(dataset).value();

  EXPECT_LT(packed.size(), bytes.size() / 4);
  EXPECT_EQ(serialize_dataset(unpack_dataset(std::move(packed)).value()), bytes);
}

TEST(DatasetTransferTest, RefusesMalformedMetadata) {
  const Block packed = pack_dataset(describe_synthetic_dataset(10, 1, /*seed=*/1).value()).value();

  for (const std::size_t size : {std::size_t{2}, packed.size() - 1}) {
    const Result<Dataset> dataset = unpack_dataset(copy_to_block(packed.get_bytes().first(size)));

    ASSERT_FALSE(dataset);
    EXPECT_EQ(dataset.error().code, ErrorCode::data_loss);
  }
}

}  // namespace
}  // namespace nearcut
