#include "plan/packed_partial.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

namespace nearcut {
namespace {

constexpr std::size_t kWordCount = 1 << 14;
constexpr std::size_t kPartialBytes = kWordCount * sizeof(std::uint64_t);

/// Has runs of zeros, small counts, large counts and arbitrary words, some of which repeat.
Block make_partial(std::uint64_t seed) {
  constexpr std::array<std::uint64_t, 4> kMasks = {0, 0xff'0000'00ff, 0x1ff'0000'01ff, UINT64_MAX};
  std::mt19937_64 random(seed);
  std::vector<std::uint64_t> words;
  while (words.size() < kWordCount) {
    const std::uint64_t mask = kMasks[random() % kMasks.size()];
    for (std::size_t count = random() % 40; count > 0; --count) {
      words.insert(words.end(), random() % 8 == 0 ? 3 : 1, random() & mask);
    }
  }
  return copy_to_block(std::as_bytes(std::span(words).first(kWordCount)));
}

TEST(PackedPartialTest, RestoresEveryBit) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const Block packed = pack_partial(make_partial(seed));

    ASSERT_TRUE(is_packed_partial(packed.get_bytes()));
    EXPECT_LT(packed.size(), kPartialBytes * 2 / 3);
    EXPECT_TRUE(
        as_string_view(unpack_partial(packed.get_bytes(), kPartialBytes).value().get_bytes()) ==
        as_string_view(make_partial(seed).get_bytes()));
  }
}

TEST(PackedPartialTest, PacksEmptyPeriodsIntoUnderAHundredthOfTheirSize) {
  std::vector<std::uint64_t> words(kWordCount + 8);
  std::fill(words.begin() + 1001, words.begin() + 9000, 0x7ff0'0000'0000'0000);
  words[4096] = 5;
  const ByteSpan bytes = std::as_bytes(std::span(words));

  const Block packed = pack_partial(copy_to_block(bytes));

  EXPECT_LT(packed.size(), kPartialBytes / 100);
  EXPECT_TRUE(std::ranges::equal(
      unpack_partial(packed.get_bytes(), bytes.size()).value().get_bytes(), bytes));
}

TEST(PackedPartialTest, LeavesIncompressiblePartialUnchanged) {
  std::vector<std::uint64_t> words(kWordCount);
  std::ranges::generate(words, std::mt19937_64(1));

  const Block output = pack_partial(copy_to_block(std::as_bytes(std::span(words))));

  EXPECT_FALSE(is_packed_partial(output.get_bytes()));
  EXPECT_TRUE(std::ranges::equal(output.get_bytes(), std::as_bytes(std::span(words))));
}

TEST(PackedPartialTest, RejectsTruncatedOrOversizedPartial) {
  const Block packed = pack_partial(make_partial(1));

  EXPECT_FALSE(unpack_partial(packed.get_bytes(), kPartialBytes - 1));
  for (std::size_t size = packed.size() - 1; size > 100; size -= 61) {
    EXPECT_FALSE(unpack_partial(packed.get_bytes().first(size), kPartialBytes));
  }
}

}  // namespace
}  // namespace nearcut
