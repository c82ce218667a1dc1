#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

Result<ShardDescriptor> verify_bytes(const std::string& shard) {
  return verify_shard(make_memory_input(as_byte_span(shard)));
}

class ShardTest : public testing::Test {
 protected:
  const Dataset dataset =
      make_dataset({1, 2, 7, 12}, 7, 30, {{12, 8, 40}, {3, 4, 20}}, {DataType::int16});
  const ShardDescriptor descriptor = describe_shard(dataset, 0, {}, dataset.extents[2]);
  const std::string shard = make_shard(dataset, descriptor);
  const ShardMetadata metadata =
      get_value(read_shard_metadata(make_memory_input(as_byte_span(shard))));
  std::string output;
};

TEST_F(ShardTest, TailShardStatesItsIdentityAndHoldsOnlyItsChunks) {
  EXPECT_EQ(get_value(verify_bytes(shard)), descriptor);
  EXPECT_EQ(descriptor.region, (Region{{2, 7}, 0, {0, 7}, {0, 30}}));
  EXPECT_EQ(
      get_value(read_shard_metadata(make_memory_input(as_byte_span(shard)))).grid.get_chunk_count(),
      3 * 2 * 2);
  EXPECT_LE(shard.size(), get_max_shard_bytes(descriptor));
}

TEST_F(ShardTest, DetectsAChangeOfAnyByte) {
  for (std::size_t offset = 0; offset < shard.size(); ++offset) {
    std::string corrupt = shard;
    corrupt[offset] ^= static_cast<char>(1 << offset % 8);
    ASSERT_THAT(verify_bytes(corrupt), FailsWith(ErrorCode::data_loss, "")) << "offset=" << offset;
  }
}

TEST_F(ShardTest, DetectsEveryTruncationAndAnExtension) {
  for (std::size_t size = 0; size < shard.size(); ++size) {
    ASSERT_THAT(verify_bytes(shard.substr(0, size)), FailsWith(ErrorCode::data_loss, "truncated"));
  }
  EXPECT_THAT(verify_bytes(shard + '\0'), FailsWith(ErrorCode::data_loss, "extended"));
}

TEST_F(ShardTest, NamesAnUnknownFormatVersion) {
  std::string newer = shard;
  newer[8] = 4;
  EXPECT_THAT(verify_bytes(newer), FailsWith(ErrorCode::data_loss, "format_version=4"));

  const std::size_t checksum_offset = metadata.header_bytes - kChecksumBytes;
  const std::uint32_t checksum = compute_crc32c(as_byte_span(newer).first(checksum_offset));
  std::memcpy(&newer[checksum_offset], &checksum, sizeof(checksum));
  EXPECT_THAT(verify_bytes(newer), FailsWith(ErrorCode::failed_precondition, "format_version=4"));
}

TEST_F(ShardTest, WriterRejectsPartialRepeatedAndMissingChunks) {
  ShardWriter writer = get_value(ShardWriter::create(descriptor, make_memory_output(output)));
  const auto add_region = [&](const Region& region) {
    return writer.add_cells(region, make_dense_view(make_cells(dataset, 0, region).data(), region));
  };
  EXPECT_THAT(add_region({{3, 6}, 0, {0, 4}, {0, 19}}),
              FailsWith(ErrorCode::invalid_argument, "lon=0:19"));
  EXPECT_THAT(add_region({{0, 3}, 0, {0, 4}, {0, 20}}),
              FailsWith(ErrorCode::invalid_argument, "time=0:3"));
  get_value(add_region({{2, 3}, 0, {4, 7}, {20, 30}}));
  EXPECT_THAT(add_region({{2, 3}, 0, {4, 7}, {20, 30}}),
              FailsWith(ErrorCode::already_exists, "twice"));
  EXPECT_THAT(writer.finish(), FailsWith(ErrorCode::failed_precondition, "11 of its 12"));
}

TEST_F(ShardTest, BytesDoNotDependOnTheOrderOfTheChunks) {
  ShardWriter writer = get_value(ShardWriter::create(descriptor, make_memory_output(output)));
  for (const Region region :
       {Region{{2, 7}, 0, {0, 7}, {20, 30}}, Region{{2, 7}, 0, {0, 7}, {0, 20}}}) {
    get_value(
        writer.add_cells(region, make_dense_view(make_cells(dataset, 0, region).data(), region)));
  }
  EXPECT_EQ(get_value(writer.finish()), shard.size());
  EXPECT_EQ(get_value(verify_bytes(output)), descriptor);
  EXPECT_EQ(output, shard);
}

TEST_F(ShardTest, HeaderAloneLocatesChunksAndEachTimeSeriesIsContiguous) {
  const std::string header = shard.substr(0, metadata.header_bytes);
  const ShardMetadata located = get_value(
      read_shard_metadata({shard.size(), make_memory_input(as_byte_span(header)).read_at}));
  for (const ChunkPosition position : {ChunkPosition{1, 0, 0}, {2, 0, 0}, {1, 1, 1}, {2, 0, 1}}) {
    const auto find_frame = [&](ChunkPosition chunk) {
      return located.frames[located.get_frame_index(located.grid.get_stored_index(chunk),
                                                    Layer::lower, /*panel_index=*/0)];
    };
    EXPECT_EQ(std::uint64_t{find_frame(position).offset},
              find_frame({position.time - 1, position.lat, position.lon}).get_end_offset());
  }
}

}  // namespace
}  // namespace nearcut::storage_test
