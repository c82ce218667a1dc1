#include "catalog/replication/snapshot_file.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

/// `log_` holds `first_`, in several frames, and then the changes to `second_`.
class SnapshotFileTest : public testing::Test {
 protected:
  SnapshotFileTest() {
    std::vector<KeyValue> entries;
    for (int index = 0; index < 3000; ++index) {
      entries.push_back({fmt::format("catalog/{}", index), std::string(500, 'x'), 1});
    }
    first_.put_entries(std::move(entries), 1);
    append_frames({}, first_);
    first_bytes_ = log_.size();
    second_ = first_;
    second_.apply_events({{{"catalog/5"}, /*is_deleted=*/true}, {{"catalog/6", "y", 2}}}, 2);
    append_frames(first_, second_);
  }

  void append_frames(const CatalogState& earlier, const CatalogState& state) {
    EXPECT_TRUE(encode_log_frames(earlier, state, [this](const std::string& frame) {
      log_ += frame;
      return Status{};
    }));
  }

  CatalogState first_;
  CatalogState second_;
  std::string log_{kSnapshotLogHeader};
  std::size_t first_bytes_ = 0;
};

TEST_F(SnapshotFileTest, LogAppendsOnlyTheChanges) {
  const CatalogSnapshot parsed = parse_snapshot_file(log_, "log").value().copy_snapshot();

  EXPECT_EQ(parsed.revision, 2);
  EXPECT_EQ(parsed.entries, second_.copy_snapshot().entries);
  EXPECT_LT(log_.size() - first_bytes_, 100U);
}

TEST_F(SnapshotFileTest, TornOrDamagedAppendGivesThePreviousState) {
  for (std::size_t offset = first_bytes_; offset < log_.size(); offset += 7) {
    std::string damaged = log_;
    damaged[offset] ^= 1;

    for (const std::string& contents : {log_.substr(0, offset), damaged}) {
      const CatalogState state = parse_snapshot_file(contents, "log").value();
      EXPECT_EQ(state.get_revision(), 1);
      EXPECT_EQ(state.get_digest(), first_.get_digest());
    }
  }
}

TEST_F(SnapshotFileTest, IncompleteFirstStateIsDataLoss) {
  EXPECT_EQ(parse_snapshot_file(log_.substr(0, first_bytes_ - 1), "log").error().code,
            ErrorCode::data_loss);
}

}  // namespace
}  // namespace nearcut
