#include "storage/segment_store.h"

#include <fcntl.h>

#include <set>
#include <thread>

#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

std::ptrdiff_t count_entries(const fs::path& directory) {
  return std::distance(fs::directory_iterator(directory), fs::directory_iterator());
}

class SegmentStoreTest : public testing::Test, protected TestStore {
 protected:
  const Dataset dataset =
      make_dataset({4, 6}, 20, 40, {{4, 5, 10}, {2, 5, 10}}, {DataType::int16, DataType::int8});
  const std::vector<ShardDescriptor> shards = list_shards(dataset);
  const ShardKey key = shards[0].key;
  const std::string shard_bytes = make_shard(dataset, shards[0]);

  std::multiset<ShardKey> list_keys(const std::string& generation) {
    std::multiset<ShardKey> keys;
    get_value(store->visit_shards(dataset.uuid, generation, [&](const ShardKey& listed) {
      keys.insert(listed);
      return Status();
    }));
    return keys;
  }
};

TEST_F(SegmentStoreTest, ShardIsVisibleOnlyAfterItsCommit) {
  StagedShard staged = get_value(store->stage_shard(key));
  get_value(staged.write_at(100, as_byte_span(shard_bytes).subspan(100)));
  get_value(staged.get_output()(0, as_byte_span(shard_bytes).first(100)));
  EXPECT_FALSE(store->contains_shard(key));
  get_value(store->commit_shards({&staged, 1}));
  get_value(store->sync_generation(key.dataset_uuid, key.generation));
  EXPECT_TRUE(store->contains_shard(key));
  EXPECT_EQ(get_value(verify_shard(get_value(store->open_shard(key))->get_input())), shards[0]);
  EXPECT_GE(store->get_read_bytes(), shard_bytes.size());
}

TEST_F(SegmentStoreTest, RefusesAnIncompleteShardAndOneWithAnotherKey) {
  for (const std::string& bytes : {shard_bytes.substr(0, 300), make_shard(dataset, shards[2])}) {
    StagedShard staged = get_value(store->stage_shard(key));
    get_value(staged.write_at(0, as_byte_span(bytes)));
    EXPECT_THAT(store->commit_shards({&staged, 1}), FailsWith(ErrorCode::data_loss, "expected"));
  }
  EXPECT_FALSE(store->contains_shard(key));
  EXPECT_EQ(count_entries(directory / "0/staging"), 0);
}

TEST_F(SegmentStoreTest, RemovesStagedFilesOfAnEarlierProcess) {
  get_value(write_file_atomically(directory / "0/staging/nearcut-orphan", "bytes"));
  reopen_store(1);
  EXPECT_EQ(count_entries(directory / "0/staging"), 0);
}

TEST_F(SegmentStoreTest, NoticesChangesToACachedFile) {
  write_dataset(dataset);
  const auto cached = get_value(store->open_shard(key));
  EXPECT_EQ(get_value(store->open_shard(key)), cached);

  fs::rename(get_path(shards[2].key), get_path(key));
  EXPECT_THAT(store->open_shard(key), FailsWith(ErrorCode::data_loss, "misplaced"));
  write_dataset(dataset);
  get_value(store->open_shard(key));
  fs::resize_file(get_path(key), shard_bytes.size() - 1);
  EXPECT_THAT(store->open_shard(key), FailsWith(ErrorCode::data_loss, "truncated"));
  write_dataset(dataset);
  get_value(store->open_shard(key));
  fs::remove(get_path(key));
  EXPECT_THAT(store->open_shard(key), FailsWith(ErrorCode::not_found, "c.0.0.0.0"));
}

TEST_F(SegmentStoreTest, BoundsOpenFilesAndClosesDeletedOnes) {
  write_dataset(dataset);
  const auto count_open_shards = [this] {
    return std::ranges::count_if(fs::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code error;
      return fs::read_symlink(entry, error)
                 .string()
                 .find((directory.filename() / "0/shards").string()) != std::string::npos;
    });
  };
  // On some file systems, the disk's threads close the files.
  const auto expect_open_shard_count = [&](int expected_count) {
    for (int poll = 0; poll < 3000 && count_open_shards() > expected_count; ++poll) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_EQ(count_open_shards(), expected_count);
  };
  for (const ShardDescriptor& shard : shards) {
    get_value(store->open_shard(shard.key));
  }
  expect_open_shard_count(8);
  get_value(store->delete_generation(dataset.uuid, "g0"));
  get_value(store->delete_generation(dataset.uuid, "g1"));
  expect_open_shard_count(0);
}

TEST_F(SegmentStoreTest, FindsShardsAfterDisksAreAdded) {
  write_dataset(dataset);
  reopen_store(3);
  for (const ShardDescriptor& shard : shards) {
    EXPECT_EQ(get_value(store->open_shard(shard.key))->get_metadata().descriptor, shard);
  }
}

TEST_F(SegmentStoreTest, ListsAndDeletesAcrossDisks) {
  reopen_store(3);
  write_dataset(dataset);
  FileBatch metadata;
  get_value(store->add_zarr_metadata(dataset, dataset.extents.front(), metadata));
  get_value(metadata.commit_files());
  for (const char* disk : {"0", "1", "2"}) {
    EXPECT_TRUE(fs::exists(directory / disk / "shards/uuid-1/g0/1/zarr.json"));
  }
  EXPECT_THAT(get_value(store->list_dataset_uuids()), ElementsAre("uuid-1"));
  EXPECT_EQ(list_keys("g0").size(), 32U);
  EXPECT_EQ(list_keys("g1").count(shards.back().key), 1U);

  get_value(store->delete_shard(key));
  get_value(store->delete_shard(key));
  EXPECT_EQ(list_keys("g0").size(), 31U);
  get_value(store->delete_generation(dataset.uuid, "g0"));
  EXPECT_THAT(list_keys("g0"), IsEmpty());
  EXPECT_THAT(get_value(store->list_generations(dataset.uuid)), ElementsAre("g1"));
  get_value(store->delete_dataset(dataset.uuid));
  EXPECT_TRUE(store->contains_shard(shards.back().key));
  get_value(store->delete_generation(dataset.uuid, "g1"));
  get_value(store->delete_dataset(dataset.uuid));
  EXPECT_THAT(get_value(store->list_dataset_uuids()), IsEmpty());
}

TEST_F(SegmentStoreTest, RefusesIdentifiersThatAreNotPlainNames) {
  write_dataset(dataset);
  for (const std::string& name :
       {std::string(), std::string("."), std::string(".."), std::string("g0/0"),
        std::string("g0\0", 3), std::string(65, 'a')}) {
    const ShardKey invalid_key{dataset.uuid, name};
    EXPECT_THAT(store->delete_dataset(name),
                FailsWith(ErrorCode::invalid_argument, "dataset_uuid="));
    EXPECT_THAT(store->delete_generation(dataset.uuid, name),
                FailsWith(ErrorCode::invalid_argument, "generation="));
    EXPECT_THAT(store->open_shard(invalid_key),
                FailsWith(ErrorCode::invalid_argument, "generation="));
    EXPECT_FALSE(store->stage_shard(invalid_key).has_value());
  }
  EXPECT_TRUE(store->contains_shard(key));
}

TEST_F(SegmentStoreTest, ReadersSeeAWholeShardWhileItIsReplaced) {
  const auto replace_and_verify = [&] {
    for (int iteration = 0; iteration < 10; ++iteration) {
      StagedShard staged = get_value(store->stage_shard(as_byte_span(shard_bytes)));
      EXPECT_TRUE(store->commit_shards({&staged, 1}).has_value());
      EXPECT_TRUE(verify_shard(get_value(store->open_shard(key))->get_input()).has_value());
    }
  };
  const std::jthread first(replace_and_verify);
  const std::jthread second(replace_and_verify);
}

}  // namespace
}  // namespace nearcut::storage_test
