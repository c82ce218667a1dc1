#include "plan/packed_partial.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <numeric>

namespace nearcut {
namespace {

using Word = std::uint64_t;

constexpr std::size_t kGroupWordCount = 8;
constexpr std::size_t kGroupBytes = kGroupWordCount * sizeof(Word);
/// These bits are 0 in a pair of 32-bit counts below 256, which packs into 2 bytes.
constexpr Word kWideBits = 0xffff'ff00'ffff'ff00;
constexpr std::size_t kNarrowWordBytes = 2;
constexpr std::size_t kMinPackedPartialBytes = 4 * kKibibyte;
constexpr std::array<Word, 2> kMarker = {0x7ff4'6e63'7061'636b, 0xb1d3'58e7'29c4'0fa6};

/// Groups follow, and then one word of padding, so that every load and store can be a whole word.
struct PartialHeader {
  std::array<Word, 2> marker = kMarker;
  std::uint64_t group_count = 0;
};

/// A GroupHeader of zeros stands for this many words that equal the previous one. Most periods of
/// a task's partial are empty.
constexpr std::size_t kRunWordCount = 32 * kGroupWordCount;

/// Precedes the changed words of a group.
struct GroupHeader {
  /// One bit per word, set if it differs from the previous word.
  std::uint8_t changed_bits = 0;
  std::uint8_t word_bytes = 0;
};

template <typename T>
T load_unaligned(const std::byte* address) {
  T value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

bool is_narrow_group(const Word* words) {
  return (std::reduce(words, words + kGroupWordCount, Word{0}, std::bit_or()) & kWideBits) == 0;
}

/// Divides `words` into runs and groups. Calls `visit_group(group_words, previous_word)`.
template <typename RunVisitor, typename GroupVisitor>
void visit_groups(std::span<const Word> words, const RunVisitor& visit_run,
                  const GroupVisitor& visit_group) {
  for (Word previous = 0; !words.empty();) {
    const std::span<const Word> block = words.first(std::min(words.size(), kRunWordCount));
    words = words.subspan(block.size());
    if (block.size() == kRunWordCount && block.front() == previous &&
        std::memcmp(block.data(), &block[1], block.size_bytes() - sizeof(Word)) == 0) {
      visit_run();
      continue;
    }
    for (std::size_t index = 0; index < block.size(); index += kGroupWordCount) {
      visit_group(&block[index], std::exchange(previous, block[index + kGroupWordCount - 1]));
    }
  }
}

std::size_t measure_packed_bytes(std::span<const Word> words) {
  std::size_t byte_count = sizeof(PartialHeader) + sizeof(Word);
  const auto measure_group = [&](const Word* group, Word previous) {
    std::size_t changed_count = 0;
#pragma GCC unroll 8
    for (const Word word : std::span(group, kGroupWordCount)) {
      changed_count += std::exchange(previous, word) != word ? 1 : 0;
    }
    byte_count += sizeof(GroupHeader) +
                  changed_count * (is_narrow_group(group) ? kNarrowWordBytes : sizeof(Word));
  };
  visit_groups(words, [&] { byte_count += sizeof(GroupHeader); }, measure_group);
  return byte_count;
}

/// Returns the end of the group's output.
template <std::size_t kWordBytes>
std::byte* pack_group(const Word* words, Word previous, std::byte* output) {
  GroupHeader header{.word_bytes = kWordBytes};
  std::byte* end = output + sizeof(header);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kGroupWordCount; ++index) {
    const Word word = words[index];
    const Word stored = kWordBytes == kNarrowWordBytes ? word | word >> 24 : word;
    std::memcpy(end, &stored, kWordBytes);
    const std::size_t changed_bit = std::exchange(previous, word) != word ? 1 : 0;
    end += changed_bit * kWordBytes;
    header.changed_bits |= changed_bit << index;
  }
  std::memcpy(output, &header, sizeof(header));
  return end;
}

template <std::size_t kWordBytes>
void unpack_group(const std::byte* input, unsigned changed_bits, Word previous, Word* words) {
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kGroupWordCount; ++index) {
    const Word stored = load_unaligned<Word>(input);
    const Word word =
        kWordBytes == kNarrowWordBytes ? (stored & 0xff) | (stored & 0xff00) << 24 : stored;
    const Word changed_bit = changed_bits >> index & 1;
    words[index] = previous ^= (previous ^ word) & (0 - changed_bit);
    input += changed_bit * kWordBytes;
  }
}

bool unpack_groups(ByteSpan input, std::span<Word> words) {
  for (Word previous = 0; !words.empty();) {
    const auto [changed_bits, word_bytes] = load_unaligned<GroupHeader>(input.data());
    const std::size_t word_count = word_bytes == 0 ? kRunWordCount : kGroupWordCount;
    const bool is_narrow = word_bytes == kNarrowWordBytes;
    const std::size_t group_bytes =
        sizeof(GroupHeader) +
        std::popcount(changed_bits) * (is_narrow ? kNarrowWordBytes : sizeof(Word));
    if (group_bytes + sizeof(Word) > input.size() || word_count > words.size()) {
      return false;
    }
    if (word_bytes != 0) {
      (is_narrow ? unpack_group<kNarrowWordBytes>
                 : unpack_group<sizeof(Word)>)(&input[sizeof(GroupHeader)], changed_bits, previous,
                                               words.data());
    } else if (previous == 0) {
      std::memset(words.data(), 0, kRunWordCount * sizeof(Word));
    } else {
      std::fill_n(words.data(), kRunWordCount, previous);
    }
    previous = words[word_count - 1];
    words = words.subspan(word_count);
    input = input.subspan(group_bytes);
  }
  return input.size() == sizeof(Word);
}

std::span<Word> get_words(const Block& block) {
  return {reinterpret_cast<Word*>(block.data()), block.size() / sizeof(Word)};
}

}  // namespace

Block pack_partial(Block partial) {
  if (partial.size() < kMinPackedPartialBytes || partial.size() % kGroupBytes != 0) {
    return partial;
  }
  const std::span<const Word> words = get_words(partial);
  const std::size_t packed_bytes = measure_packed_bytes(words);
  if (packed_bytes > partial.size() - partial.size() / 8) {
    return partial;
  }
  Block packed(packed_bytes);
  const PartialHeader header{.group_count = partial.size() / kGroupBytes};
  std::memcpy(packed.data(), &header, sizeof(header));
  std::byte* output = packed.data() + sizeof(header);
  visit_groups(
      words, [&] { output = std::fill_n(output, sizeof(GroupHeader), std::byte{0}); },
      [&](const Word* group, Word previous) {
        output = is_narrow_group(group) ? pack_group<kNarrowWordBytes>(group, previous, output)
                                        : pack_group<sizeof(Word)>(group, previous, output);
      });
  std::memset(output, 0, sizeof(Word));
  return packed;
}

bool is_packed_partial(ByteSpan bytes) {
  return bytes.size() >= sizeof(PartialHeader) + sizeof(Word) &&
         load_unaligned<PartialHeader>(bytes.data()).marker == kMarker;
}

Result<Block> unpack_partial(ByteSpan packed, std::size_t max_bytes) {
  const std::uint64_t group_count = load_unaligned<PartialHeader>(packed.data()).group_count;
  if (group_count <= max_bytes / kGroupBytes) {
    Block partial(group_count * kGroupBytes);
    if (unpack_groups(packed.subspan(sizeof(PartialHeader)), get_words(partial))) {
      return partial;
    }
  }
  return make_error(ErrorCode::data_loss,
                    "packed partial is malformed: packed_bytes={}, group_count={}, max_bytes={}",
                    packed.size(), group_count, max_bytes);
}

}  // namespace nearcut
