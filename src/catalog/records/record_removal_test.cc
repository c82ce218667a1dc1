#include "catalog/records/record_removal.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "grid/dataset.h"

#include "catalog/records/dataset_changes.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

using testing::ElementsAre;
using testing::Field;

/// Version N of dataset "sst" has the generations and the blobs of `kGenerations[N - 1]`.
const std::vector<std::vector<std::string>> kGenerations = {{"a"}, {"a", "b", "c"}, {"a", "d"}};

VersionRecord make_version(std::int64_t number) {
  VersionRecord version;
  version.set_name("sst");
  version.set_uuid("u");
  version.set_version(number);
  for (const std::string& generation : kGenerations.at(number - 1)) {
    version.set_generation(generation);
    version.add_blob_ids(generation);
  }
  return version;
}

Result<std::shared_ptr<const Dataset>> load_version(const VersionRecord& version) {
  auto dataset = std::make_shared<Dataset>();
  for (const std::string& generation : kGenerations.at(version.version() - 1)) {
    dataset->extents.push_back({.generation = generation});
  }
  return dataset;
}

Result<std::shared_ptr<const Dataset>> fail_loading(const VersionRecord&) {
  return make_error(ErrorCode::unavailable, "no replica");
}

class RecordRemovalTest : public testing::Test {
 protected:
  void retire_version(std::int64_t number) {
    put_record(snapshot_, get_retired_version_key(make_version(number)), make_version(number));
  }

  void publish_version(std::int64_t number) {
    DatasetRecord record;
    *record.mutable_latest() = make_version(number);
    put_record(snapshot_, get_dataset_key("sst"), record);
  }

  Result<Transaction> remove_all(const VersionLoader& loader) const {
    const RemovalFilter filter{[](const IngestRecord&) { return true; },
                               [](const VersionRecord&) { return true; }};
    return build_removal_transaction(snapshot_, "sst", "u", filter, loader, /*now=*/100);
  }

  static std::vector<std::string> list_ended_paths(const Transaction& transaction) {
    RemovalRecord record;
    EXPECT_TRUE(record.ParseFromString(transaction.puts.at(0).value));
    return {record.paths().begin(), record.paths().end()};
  }

  DataSnapshot snapshot_;
};

TEST_F(RecordRemovalTest, EndsInheritedGenerationsThatTheRemainingVersionLacks) {
  retire_version(2);
  publish_version(3);

  const Transaction transaction = remove_all(load_version).value();

  EXPECT_THAT(list_ended_paths(transaction),
              ElementsAre("blobs/b", "blobs/c", "shards/u/b", "shards/u/c"));
  EXPECT_THAT(transaction.conditions,
              testing::Contains(Field(&Transaction::Condition::key, get_dataset_key("sst"))));
}

TEST_F(RecordRemovalTest, EndsWholeDatasetWithoutItsMetadata) {
  retire_version(1);

  EXPECT_THAT(list_ended_paths(remove_all(fail_loading).value()),
              ElementsAre("blobs/a", "shards/u", "shards/u/a"));
}

TEST_F(RecordRemovalTest, KeepsSupersededVersionWhoseMetadataIsUnreadable) {
  retire_version(2);
  publish_version(3);

  EXPECT_FALSE(remove_all(fail_loading));
}

TEST_F(RecordRemovalTest, RemovesVersionBesideOthersWhoseBlobsAreLost) {
  retire_version(1);
  publish_version(3);
  const auto report_loss = [](const VersionRecord&) -> Result<std::shared_ptr<const Dataset>> {
    return make_error(ErrorCode::data_loss, "no node has the blob");
  };

  EXPECT_THAT(remove_all(report_loss).value().deleted_keys,
              ElementsAre(get_retired_version_key(make_version(1))));
}

TEST_F(RecordRemovalTest, EndsOnlyTheFilesOfAnAbortedAppend) {
  publish_version(1);
  *snapshot_.ingests[get_ingest_key("hash")].mutable_version() = make_version(3);

  EXPECT_THAT(list_ended_paths(remove_all(fail_loading).value()),
              ElementsAre("blobs/d", "shards/u/d"));
}

TEST(RemovedPathTest, CoversOnlyWholeNames) {
  EXPECT_TRUE(covers_path("shards/u", "shards/u/a"));
  EXPECT_TRUE(covers_path("shards/u/a", "shards/u/a"));
  EXPECT_TRUE(covers_path("shards/u/a", "shards/u/a-compacted"));
  EXPECT_FALSE(covers_path("shards/u", "shards/uv/a"));
  EXPECT_FALSE(covers_path("shards/u/a", "shards/u/ab"));
}

TEST(EndedIngestTest, SnapshotFromBeforeTheSubmissionDoesNotEndTheAttemptOfAJob) {
  IngestRecord ingest;
  *ingest.mutable_version() = make_version(1);
  ingest.set_job_id("job");
  DataSnapshot snapshot;
  EXPECT_FALSE(is_ingest_ended(snapshot, ingest));

  put_record(snapshot, get_ingest_key("attempt"), ingest);
  EXPECT_TRUE(is_ingest_ended(snapshot, ingest));

  put_record(snapshot, get_active_job_key("job"), ActiveJobRecord());
  EXPECT_FALSE(is_ingest_ended(snapshot, ingest));
}

}  // namespace
}  // namespace nearcut
