#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/record_removal.h"
#include "catalog/records/test_support.h"
#include "catalog/replication/write_log.h"

namespace nearcut {
namespace {

using ::testing::HasSubstr;

class WriteLogTest : public ::testing::Test {
 protected:
  WriteToken issue_token() { return {generate_record_id(), log_.mod_revision}; }

  Result<std::string> apply_write(const WriteToken& token, Result<PlannedWrite> planned = {}) {
    NEARCUT_ASSIGN_OR_RETURN(const PlannedWrite write,
                             guard_write(log_, token, std::move(planned)));
    if (!write.transaction.puts.empty()) {
      EXPECT_EQ(write.transaction.conditions.back().mod_revision, log_.mod_revision);
      log_.value = write.transaction.puts.back().value;
      ++log_.mod_revision;
    }
    return write.response;
  }

  KeyValue log_{.key = get_write_log_key(ResourceKind::user, "ada")};
};

TEST_F(WriteLogTest, RepeatsTheResponseOfAnAppliedWriteEvenIfItsPlanNowFails) {
  const WriteToken token = issue_token();
  ASSERT_TRUE(apply_write(token, PlannedWrite{.response = "first"}));
  ASSERT_TRUE(apply_write(issue_token()));

  EXPECT_EQ(apply_write(token, make_error(ErrorCode::not_found, "absent")).value(), "first");
  EXPECT_EQ(log_.mod_revision, 2);
}

TEST_F(WriteLogTest, RefusesAWriteThatBeganBeforeOneThatChangedNothing) {
  // Revision 0, which etcd never issues, stands for a missing token.
  ASSERT_TRUE(apply_write(issue_token()));
  const WriteToken token = issue_token();
  ASSERT_TRUE(apply_write(issue_token()));

  EXPECT_THAT(apply_write(token).error().message, HasSubstr("was not applied"));
  EXPECT_TRUE(apply_write(token, PlannedWrite{.has_own_precondition = true}));
}

TEST_F(WriteLogTest, StaysSmallAndRefusesAWriteWhoseReceiptWasEvicted) {
  // Revision 0, which etcd never issues, stands for a missing token.
  ASSERT_TRUE(apply_write(issue_token()));
  const WriteToken token = issue_token();
  ASSERT_TRUE(apply_write(token));
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(apply_write(issue_token()));
  }

  EXPECT_THAT(apply_write(token).error().message, HasSubstr("no longer known"));
  EXPECT_LT(log_.value.size(), 2 * kKibibyte);
}

TEST(WriteTokenTest, ParsesItsOwnFormat) {
  for (const char* epoch : {"", "0a1b"}) {
    const WriteToken token = parse_write_token(format_write_token({"id", 42, epoch})).value();
    EXPECT_EQ(token.write_id, "id");
    EXPECT_EQ(token.revision, 42);
    EXPECT_EQ(token.catalog_epoch, epoch);
  }
}

class DatasetChangeTest : public ::testing::Test {
 protected:
  /// Returns false, with no change, if a condition fails.
  bool apply_transaction(const Transaction& transaction) {
    for (const auto& [key, mod_revision] : transaction.conditions) {
      if (snapshot_.require_unchanged(key).mod_revision != mod_revision) {
        return false;
      }
    }
    ++revision_;
    for (const Transaction::Put& put : transaction.puts) {
      apply_events(snapshot_, {{{put.key, put.value, revision_}}});
    }
    for (const std::string& key : transaction.deleted_keys) {
      apply_events(snapshot_, {{{key}, /*is_deleted=*/true}});
    }
    return true;
  }

  /// Returns the generation of a new attempt to create or replace the dataset.
  std::string open_attempt(const std::string& user_name) {
    Dataset dataset = make_daily_dataset(10);
    dataset.version = get_record().last_version() + 1;
    dataset.uuid = dataset.extents[0].generation = generate_record_id();
    IngestRecord ingest = plan_ingest_attempt(dataset).record;
    ingest.set_user(user_name);
    ingest.set_abort_count(get_record().abort_count());
    const auto write =
        plan_attempt_opening(snapshot_, get_ingest_key(dataset.uuid), ingest).value();
    EXPECT_TRUE(apply_transaction(write.transaction));
    return write.response;
  }

  Result<Transaction> build_commit(const std::string& generation) const {
    return build_commit_transaction(snapshot_, generation, snapshot_.placement->epoch, 0);
  }

  void ingest_version(const std::string& user_name) {
    ASSERT_TRUE(apply_transaction(build_commit(open_attempt(user_name)).value()));
  }

  Result<Transaction> build_deletion(const User& user, bool is_purge = false) const {
    return build_deletion_transaction(snapshot_, "sst", is_purge, user, 0);
  }

  Result<Transaction> build_restore(std::int64_t version, const User& user) const {
    return build_restore_transaction(snapshot_, "sst", version, "restored", user, 0);
  }

  const DatasetRecord& get_record() const { return snapshot_.get_dataset("sst"); }

  const User ada_{"ada", {Role::ingest}};
  const User bob_{"bob", {Role::ingest}};
  const User admin_{"root", {Role::admin}};
  DataSnapshot snapshot_;
  std::int64_t revision_ = 0;
};

TEST_F(DatasetChangeTest, OnlyAnAdministratorDeletesADatasetWithoutOwnerUntilItIsTransferred) {
  ingest_version("");
  ASSERT_TRUE(get_record().owners().empty());

  EXPECT_THAT(build_deletion(ada_).error().message, HasSubstr("dataset transfer sst ada"));
  EXPECT_TRUE(build_deletion(admin_));
  ASSERT_TRUE(apply_transaction(build_transfer_transaction(snapshot_, "sst", "ada").value()));
  EXPECT_TRUE(build_deletion(ada_));
}

TEST_F(DatasetChangeTest, AReplacementByAnAdministratorKeepsTheOwner) {
  ingest_version("ada");
  ingest_version("root");

  EXPECT_EQ(get_version_owner(get_record(), 2), "ada");
}

TEST_F(DatasetChangeTest, ADeletionEndsOpenAttemptsBeforeTheirRecordsAreRemoved) {
  ingest_version("ada");
  const std::string generation = open_attempt("ada");
  const Transaction concurrent_commit = build_commit(generation).value();

  ASSERT_TRUE(apply_transaction(build_deletion(ada_).value()));

  EXPECT_FALSE(apply_transaction(concurrent_commit));
  EXPECT_EQ(build_commit(generation).error().code, ErrorCode::failed_precondition);
  EXPECT_TRUE(is_ingest_ended(snapshot_, snapshot_.find_ingest(generation)->second));
}

TEST_F(DatasetChangeTest, AUserAbortsOnlyOwnAttemptsOfADatasetWithoutVersions) {
  open_attempt("ada");

  EXPECT_EQ(build_abort_transaction(snapshot_, "sst", bob_).error().code,
            ErrorCode::permission_denied);
  EXPECT_EQ(build_deletion(bob_).error().code, ErrorCode::permission_denied);
  EXPECT_TRUE(build_abort_transaction(snapshot_, "sst", ada_));
}

TEST_F(DatasetChangeTest, APurgeEndsExactlyTheVersionsBeforeIt) {
  ingest_version("ada");
  ASSERT_TRUE(apply_transaction(build_deletion(ada_, /*is_purge=*/true).value()));
  ingest_version("bob");
  ingest_version("bob");

  EXPECT_EQ(build_restore(1, admin_).error().code, ErrorCode::not_found);
  EXPECT_EQ(list_readable_versions(snapshot_, "sst").size(), 2U);
}

TEST_F(DatasetChangeTest, ARestoreGivesTheContentsANewNumberAndTheirFormerOwner) {
  ingest_version("ada");
  const std::string uuid = get_record().latest().uuid();
  ASSERT_TRUE(apply_transaction(build_deletion(ada_).value()));
  ingest_version("bob");

  ASSERT_TRUE(apply_transaction(build_restore(1, admin_).value()));

  EXPECT_EQ(get_record().latest().uuid(), uuid);
  EXPECT_EQ(get_version_owner(get_record(), 2), "bob");
  EXPECT_EQ(get_version_owner(get_record(), 3), "ada");
  EXPECT_TRUE(build_restore(1, ada_).value().puts.empty());
}

TEST_F(DatasetChangeTest, ARestoreAndTheExpiryOfItsSourceExcludeEachOther) {
  ingest_version("ada");
  const std::string uuid = get_record().latest().uuid();
  ASSERT_TRUE(apply_transaction(build_deletion(ada_).value()));
  const auto select_all = [](const auto&) { return true; };
  const Transaction expiry =
      build_removal_transaction(snapshot_, "sst", uuid, {select_all, select_all}, {}, 0).value();
  const Transaction restore = build_restore(1, ada_).value();
  const DataSnapshot initial = snapshot_;

  ASSERT_TRUE(apply_transaction(restore));
  EXPECT_FALSE(apply_transaction(expiry));
  snapshot_ = initial;
  ASSERT_TRUE(apply_transaction({.deleted_keys = expiry.deleted_keys}));
  EXPECT_FALSE(apply_transaction(restore));
}

}  // namespace
}  // namespace nearcut
