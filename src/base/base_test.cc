#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/text.h"

namespace nearcut {
namespace {

using testing::HasSubstr;

TEST(ByteSizeTest, ParsesBinaryAndDecimalUnitsInAnyCase) {
  EXPECT_EQ(*parse_byte_size("512MiB"), 512 * kMebibyte);
  EXPECT_EQ(*parse_byte_size(" 1.5 gb "), 1'500'000'000U);
  EXPECT_EQ(*parse_byte_size("2G"), 2 * kGibibyte);
  EXPECT_EQ(*parse_byte_size("4096"), 4096U);
}

TEST(ByteSizeTest, RejectsMalformedAndOutOfRangeSizes) {
  for (const char* text : {"", "MiB", "-1", "12 apples", "1e30", "nan"}) {
    EXPECT_FALSE(parse_byte_size(text).has_value()) << text;
  }
}

TEST(HashTest, Crc32cMatchesTheCheckValueInOneOrTwoPieces) {
  EXPECT_EQ(compute_crc32c(as_byte_span("123456789")), 0xE3069283U);
  EXPECT_EQ(compute_crc32c(as_byte_span("56789"), compute_crc32c(as_byte_span("1234"))),
            0xE3069283U);
}

TEST(FindNameTest, PrefersExactMatchAndRejectsAmbiguousCase) {
  const std::vector<std::string> names = {"sst", "SST", "Wind"};
  EXPECT_EQ(find_name(names, "SST"), 1U);
  EXPECT_EQ(find_name(names, "wind"), 2U);
  EXPECT_EQ(find_name(names, "Sst"), std::nullopt);
}

TEST(JsonTest, AcceptsByteOrderMark) {
  EXPECT_TRUE(parse_json("\xEF\xBB\xBF{}\r\n", "text").has_value());
}

TEST(JsonTest, RejectsRepeatedKeysAndDeepNesting) {
  EXPECT_THAT(parse_json(R"({"a": 1, "b": {"a": 2}, "a": 3})", "text").error().message,
              HasSubstr("'a' appears twice"));
  EXPECT_THAT(parse_json(std::string(100000, '['), "text").error().message, HasSubstr("nesting"));
}

TEST(JsonObjectReaderTest, ReportsUnknownKeyBeforeMissingKey) {
  const Json object = {{"resolutoin", 1}};
  JsonObjectReader reader(object, "filter");
  std::ignore = reader.get_required<double>("resolution");
  EXPECT_EQ(reader.check_members().error().message,
            "filter: unknown key 'resolutoin'; valid keys: resolution");
}

TEST(JsonObjectReaderTest, ReportsWrongType) {
  const Json object = {{"copies", 1.5}};
  JsonObjectReader reader(object, "filter");
  EXPECT_EQ(reader.get_optional<std::int64_t>("copies"), std::nullopt);
  EXPECT_EQ(reader.check_members().error().message, "filter: 'copies' is 1.5; expected an integer");
}

TEST(FileTest, AtomicWriteReplacesContentsAndAppliesMode) {
  const std::filesystem::path path = testing::TempDir() + generate_random_hex(8);
  ASSERT_TRUE(write_file_atomically(path, "first").has_value());
  ASSERT_TRUE(write_file_atomically(path, "second", kOwnerOnlyMode).has_value());

  EXPECT_EQ(*read_file(path), "second");
  EXPECT_EQ(static_cast<mode_t>(std::filesystem::status(path).permissions()), kOwnerOnlyMode);
  std::filesystem::remove(path);
  EXPECT_EQ(read_file(path).error().code, ErrorCode::not_found);
}

}  // namespace
}  // namespace nearcut
