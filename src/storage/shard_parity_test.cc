#include "storage/shard_parity.h"

#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

std::string make_noise_shard(std::int64_t step_count) {
  const Dataset dataset =
      make_dataset({step_count}, 10, 100, {{step_count, 10, 100}, {1, 10, 100}}, {DataType::int32});
  return make_shard(dataset, list_shards(dataset).front(),
                    [random = std::mt19937_64(1)](auto&) mutable { return random(); });
}

/// Overwrites the sectors, or makes each read that touches one fail.
Result<std::string> restore_shard(std::string shard, IndexRange sectors, bool is_unreadable) {
  constexpr std::int64_t kSize = kSectorBytes;
  const IndexRange bad =
      intersect_ranges({sectors.begin * kSize, sectors.end * kSize}, {0, std::ssize(shard)});
  std::generate_n(&shard[bad.begin], bad.size(), std::mt19937(2));
  const ShardInput input = make_memory_input(as_byte_span(shard));
  const auto read_at = [&](std::uint64_t offset, MutableByteSpan destination) -> Status {
    const auto begin = static_cast<std::int64_t>(offset);
    if (is_unreadable && !intersect_ranges(bad, {begin, begin + std::ssize(destination)}).empty()) {
      return make_error(ErrorCode::io_error, "bad sector");
    }
    return input.read_at(offset, destination);
  };
  std::string restored;
  NEARCUT_RETURN_IF_ERROR(copy_restored_shard({input.size, read_at}, make_memory_output(restored)));
  return restored;
}

TEST(ShardParityTest, RestoresAnyTwoAdjacentSectorsAfterABadChecksumOrAnIoError) {
  // One sector, odd and even counts, and two stripes.
  for (const std::int64_t step_count : {1, 2, 3, 265}) {
    const std::string shard =
        step_count == 1 ? make_shard(make_dataset({1}, 1, 1, {}, {DataType::int8}),
                                     list_shards(make_dataset({1}, 1, 1, {}, {DataType::int8}))[0])
                        : make_noise_shard(step_count);
    const auto sector_count = static_cast<std::int64_t>(shard.size() / kSectorBytes);
    for (std::int64_t first = 0; first <= sector_count;
         first += first == 3 && step_count > 3 ? 250 : 1) {
      for (const bool is_unreadable : {false, true}) {
        ASSERT_TRUE(get_value(restore_shard(shard, {first, first + 2}, is_unreadable)) == shard)
            << "step_count=" << step_count << " first=" << first << " EIO=" << is_unreadable;
      }
    }
  }
}

TEST(ShardParityTest, ThreeBadSectorsGiveAnErrorOrAShardThatFailsVerification) {
  const std::string shard = make_noise_shard(20);
  EXPECT_THAT(restore_shard(shard, {4, 7}, /*is_unreadable=*/true),
              FailsWith(ErrorCode::io_error, "bad sector"));
  const std::string restored = get_value(restore_shard(shard, {4, 7}, /*is_unreadable=*/false));
  EXPECT_THAT(verify_shard(make_memory_input(as_byte_span(restored))),
              FailsWith(ErrorCode::data_loss, "corrupt chunk"));
}

TEST(ShardParityTest, TheFileSizeDeterminesTheLayout) {
  for (std::uint64_t sector_count = 1; sector_count < 1100; ++sector_count) {
    const std::uint64_t file_bytes = ParityLayout{sector_count}.get_file_bytes();
    ASSERT_EQ(ParityLayout::for_file(file_bytes).value().data_sector_count, sector_count);
    ASSERT_FALSE(ParityLayout::for_file(file_bytes + 1));
  }
  const ParityLayout large = ParityLayout::for_data(50 * kMebibyte);
  EXPECT_LT(large.get_file_bytes(), 1.009 * large.get_data_bytes());
}

}  // namespace
}  // namespace nearcut::storage_test
