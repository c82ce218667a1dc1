#include "etcd/catalog_label.h"

#include <gmock/gmock.h>

#include "etcd/checked_file.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

Transaction make_fenced_write(const std::string& known_write_id) {
  Transaction transaction{.deleted_keys = {"catalog/users/alice"}};
  fence_catalog_transaction({.write_id = known_write_id}, transaction);
  return transaction;
}

TEST(CatalogLabelTest, DistinguishesWritesThatContinueTheSameState) {
  const Transaction lost = make_fenced_write("");
  const Transaction kept = make_fenced_write("");
  const std::string lost_id = lost.puts.at(0).value;
  const std::string kept_id = kept.puts.at(0).value;
  const Transaction next = make_fenced_write(kept_id);
  const std::vector<KeyValue> history = {{kept.puts.at(1).key}};

  EXPECT_EQ(next.required_key, kept.puts.at(1).key);
  EXPECT_TRUE(includes_catalog_write(next.puts.at(0).value, history, kept_id));
  EXPECT_FALSE(includes_catalog_write(next.puts.at(0).value, history, lost_id));
  EXPECT_FALSE(includes_catalog_write(kept_id, {}, next.puts.at(0).value));
}

TEST(CatalogLabelTest, PrunesOldWritesAndCountsThemAsIncluded) {
  const std::string old_id = "0000000000000008-aa";

  const Transaction transaction = make_fenced_write("0000000000100007-bb");

  EXPECT_THAT(transaction.deleted_prefixes, testing::ElementsAre(get_history_prefix(old_id)));
  EXPECT_TRUE(includes_catalog_write(transaction.puts.at(0).value, {}, old_id));
}

TEST(CatalogLabelTest, EpochsIncreaseDespiteAClockThatWasAhead) {
  for (const char* previous : {"", "99999999999999ff", "0009999999999999-aa"}) {
    const std::string epoch = make_catalog_epoch(previous);

    EXPECT_TRUE(is_later_epoch(epoch, previous)) << previous;
    EXPECT_FALSE(is_later_epoch(previous, epoch)) << previous;
  }
}

TEST(CatalogLabelTest, UnknownVersionIsNotCorruption) {
  const std::string contents = add_file_header({"label", 2}, "\x20\x07");
  StoredLabel label;

  EXPECT_TRUE(parse_checked_file({"label", 2}, contents, "file", label));
  EXPECT_EQ(label.revision(), 7);
  EXPECT_EQ(parse_checked_file({"label", 1}, contents, "file", label).error().code,
            ErrorCode::failed_precondition);
  for (std::size_t size = 0; size < contents.size(); ++size) {
    EXPECT_EQ(
        parse_checked_file({"label", 2}, contents.substr(0, size), "file", label).error().code,
        ErrorCode::data_loss);
  }
}

}  // namespace
}  // namespace nearcut
