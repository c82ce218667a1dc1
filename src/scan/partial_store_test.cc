#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/hash.h"
#include "base/result_test_support.h"
#include "scan/local_partial_store.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kEntryBytes = 16 * kKibibyte;
constexpr std::size_t kDiskLimitBytes = 128 * kEntryBytes;

PartialKey make_key(int group, int variant = 0) {
  PartialKey key;
  std::memcpy(key.group.data(), &group, sizeof(group));
  std::memcpy(key.variant.data(), &variant, sizeof(variant));
  return key;
}

std::string make_contents(int group) {
  std::string contents = std::to_string(group);
  contents.resize(kEntryBytes, static_cast<char>(group));
  return contents;
}

class PartialStoreTest : public testing::Test {
 protected:
  PartialStoreTest() {
    pool.set_limit_bytes(64 * kMebibyte);
    limits.capacity_fraction = static_cast<double>(kDiskLimitBytes) /
                               static_cast<double>(disks->get_usage().capacity_bytes);
    restart_store();
  }
  ~PartialStoreTest() override {
    store.reset();
    disks.reset();
    fs::remove_all(root);
  }

  /// Does not flush, like a crash.
  void restart_store() {
    store.emplace(pool, pinned_memory, disks->get_disks());
    do {
      ASSERT_TRUE(store->maintain_entries(limits, /*should_flush=*/false));
    } while (!store->get_statistics().disks.is_loaded);
  }

  void add_entry(int group, EntryInfo info = {.saved_read_bytes = 100 * kEntryBytes}) {
    store->write_entry(make_key(group), copy_to_block(as_byte_span(make_contents(group))),
                       std::move(info));
  }

  void flush_entries() { ASSERT_TRUE(store->maintain_entries(limits, /*should_flush=*/true)); }

  /// Writes the groups in packs of 4, and leaves none in memory.
  void write_entries(IndexRange groups, const EntryInfo& info) {
    for (auto group = static_cast<int>(groups.begin); group < groups.end; ++group) {
      add_entry(group, info);
      if (group % 4 == 3 || group + 1 == groups.end) {
        flush_entries();
      }
    }
    clear_memory();
  }

  void clear_memory() {
    const std::size_t limit_bytes = pool.get_limit_bytes();
    pool.set_limit_bytes(0);
    pool.set_limit_bytes(limit_bytes);
  }

  int count_readable_entries(IndexRange groups) {
    int count = 0;
    for (auto group = static_cast<int>(groups.begin); group < groups.end; ++group) {
      if (const auto bytes = store->read_entry(make_key(group))) {
        EXPECT_EQ(as_string_view(bytes->get_bytes()), make_contents(group));
        ++count;
      }
    }
    return count;
  }

  std::vector<fs::path> list_files(std::string_view extension) const {
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(root / "partials")) {
      if (entry.path().extension() == extension) {
        paths.push_back(entry.path());
      }
    }
    return paths;
  }

  const fs::path root = testing::TempDir() + "nearcut-partials-" + generate_random_hex(8);
  /// A stalled machine must not fail the disk.
  std::optional<DiskSet> disks = get_value(DiskSet::open({root}, "node", {.tick_interval = 5s}));
  CachePool pool;
  MemoryBudget pinned_memory{"pinned", 4 * kEntryBytes};
  PartialPacks::Limits limits{.index_memory_bytes = kMebibyte, .checkpoint_retention = 24h};
  std::optional<LocalPartialStore> store;
};

const EntryInfo kTypicalInfo{.dataset_uuids = {"a"}, .saved_read_bytes = 100 * kEntryBytes};

TEST_F(PartialStoreTest, ListsTheKeysOfOneGroupFromMemoryAndDisk) {
  const auto write_key = [&](const PartialKey& key) {
    store->write_entry(key, copy_to_block(as_byte_span("bytes")), kTypicalInfo);
  };
  write_key(make_key(1, 2));
  write_key(make_key(2, 1));
  flush_entries();
  write_key(make_key(1, 1));

  EXPECT_THAT(store->list_keys(make_key(1).group), ElementsAre(make_key(1, 1), make_key(1, 2)));
  EXPECT_THAT(store->list_keys(make_key(3).group), IsEmpty());
}

TEST_F(PartialStoreTest, WrittenEntriesSurviveRestartUnlessRemoved) {
  write_entries({0, 10}, kTypicalInfo);
  store->remove_entry(make_key(9));
  flush_entries();

  restart_store();

  EXPECT_EQ(count_readable_entries({0, 9}), 9);
  EXPECT_FALSE(store->contains_entry(make_key(9)));
}

TEST_F(PartialStoreTest, DamagedFilesLoseEntriesButNeverChangeThem) {
  for (const std::string_view extension : {".data", ".index"}) {
    for (const bool is_truncated : {false, true}) {
      for (const double fraction : {0.0, 0.3, 0.6, 0.99}) {
        ASSERT_TRUE(store->remove_dataset("a"));
        write_entries({0, 4}, kTypicalInfo);
        const fs::path path = list_files(extension).at(0);
        const auto offset =
            static_cast<std::streamoff>(fraction * static_cast<double>(fs::file_size(path)));
        if (is_truncated) {
          fs::resize_file(path, offset);
        } else {
          std::fstream(path, std::ios::in | std::ios::out).seekp(offset).put('\x7f');
        }

        restart_store();

        const int count = count_readable_entries({0, 4});
        EXPECT_LT(count, 4) << extension << " " << is_truncated << " " << fraction;
        EXPECT_TRUE(count == 3 || fraction < 0.99);
      }
    }
  }
}

TEST_F(PartialStoreTest, CorruptEntryCanBeWrittenAgain) {
  write_entries({0, 1}, kTypicalInfo);
  std::fstream(list_files(".data").at(0), std::ios::in | std::ios::out).put('x');
  ASSERT_EQ(count_readable_entries({0, 1}), 0);

  write_entries({0, 1}, kTypicalInfo);

  EXPECT_EQ(count_readable_entries({0, 1}), 1);
  EXPECT_EQ(store->get_statistics().disks.corrupt_entry_count, 1);
}

TEST_F(PartialStoreTest, RemovingDatasetDeletesEveryEntryThatDerivesFromIt) {
  write_entries({0, 1}, kTypicalInfo);
  write_entries({1, 2}, {.dataset_uuids = {"b", "a"}, .saved_read_bytes = kMebibyte});
  write_entries({2, 3}, {.dataset_uuids = {"b"}, .saved_read_bytes = kMebibyte});
  ASSERT_EQ(count_readable_entries({0, 3}), 3);
  add_entry(3, kTypicalInfo);

  ASSERT_TRUE(store->remove_dataset("a"));

  EXPECT_EQ(count_readable_entries({0, 4}), 1);
  EXPECT_EQ(list_files(".data").size(), 1);
  EXPECT_THAT(store->list_dataset_uuids(), ElementsAre("b"));
}

TEST_F(PartialStoreTest, RefusesEntryThatSavesLittleUnlessItIsCheckpoint) {
  add_entry(0, {.saved_read_bytes = kEntryBytes});
  add_entry(1, {.saved_cpu_time = 1s});
  add_entry(2, {.is_checkpoint = true});

  EXPECT_EQ(count_readable_entries({0, 1}), 0);
  EXPECT_EQ(count_readable_entries({1, 3}), 2);
}

TEST_F(PartialStoreTest, MemoryGivesWayAndKeepsReadEntriesDuringScan) {
  pool.set_limit_bytes(32 * kEntryBytes);
  for (int group = 0; group < 200; ++group) {
    add_entry(group);
    ASSERT_EQ(count_readable_entries({0, 8}), std::min(group + 1, 8));
    ASSERT_LE(pool.get_used_bytes(), pool.get_limit_bytes());
  }

  pool.set_limit_bytes(0);

  EXPECT_EQ(pool.get_used_bytes(), 0);
  EXPECT_EQ(count_readable_entries({0, 200}), 0);
}

TEST_F(PartialStoreTest, ReferencedEntriesStayWithinPinnedMemory) {
  add_entry(0);
  std::vector<std::shared_ptr<const Block>> references(4);
  std::ranges::generate(references, [&] { return store->read_entry(make_key(0)); });

  EXPECT_NE(references.back(), nullptr);
  EXPECT_EQ(store->read_entry(make_key(0)), nullptr);
  references.clear();
  EXPECT_NE(store->read_entry(make_key(0)), nullptr);
}

TEST_F(PartialStoreTest, UnrepeatedScanEvictsNoReadEntryAndNoCheckpointAfterRestart) {
  write_entries({0, 48}, kTypicalInfo);
  ASSERT_EQ(count_readable_entries({0, 48}), 48);
  write_entries({48, 64}, {.is_checkpoint = true});
  restart_store();

  // Each part of the scan saves more than the earlier ones, so it is admitted.
  for (int part = 1; part <= 4; ++part) {
    write_entries({100 * part, 100 * part + 100}, {.saved_read_bytes = kGibibyte << (2 * part)});
  }

  EXPECT_EQ(count_readable_entries({0, 64}), 64);
  EXPECT_GT(store->get_statistics().disks.evicted_bytes, 0);
  EXPECT_LE(store->get_statistics().disks.used_bytes, kDiskLimitBytes);
}

TEST_F(PartialStoreTest, ScanBeyondTheLimitKeepsItsFirstEntries) {
  write_entries({0, 400}, kTypicalInfo);

  EXPECT_EQ(count_readable_entries({0, 100}), 100);
  EXPECT_LE(store->get_statistics().disks.written_bytes, kDiskLimitBytes);
}

TEST_F(PartialStoreTest, LowerLimitsEvictEntries) {
  write_entries({0, 64}, kTypicalInfo);

  limits.index_memory_bytes = 8 * kKibibyte;
  flush_entries();
  EXPECT_LE(store->get_statistics().disks.index_memory_bytes, limits.index_memory_bytes);
  EXPECT_GT(count_readable_entries({0, 64}), 0);

  limits.capacity_fraction = 0;
  flush_entries();
  EXPECT_THAT(list_files(".data"), IsEmpty());
}

TEST_F(PartialStoreTest, OnlyCheckpointsExpire) {
  write_entries({0, 1}, kTypicalInfo);
  write_entries({1, 2}, {.is_checkpoint = true});

  limits.checkpoint_retention = -1h;
  flush_entries();

  EXPECT_TRUE(store->contains_entry(make_key(0)));
  EXPECT_FALSE(store->contains_entry(make_key(1)));
}

TEST(PlanEvictionTest, EvictsWhatSavesTheLeastPerByteAndDiscountsIdleTime) {
  const std::vector<EvictionCandidate> packs = {
      {.cost = 10, .read_saved_bytes = 500},
      {.cost = 20, .read_saved_bytes = 600},
      {.cost = 10, .read_saved_bytes = 1000, .idle_time = 72h}};

  EXPECT_THAT(plan_eviction(packs, /*limit=*/40).evicted_indices, IsEmpty());
  EXPECT_THAT(plan_eviction(packs, /*limit=*/10).evicted_indices, ElementsAre(2, 1));
}

TEST(CachePoolTest, AccountBelowItsShareGetsMemoryFromTheLargest) {
  CachePool pool;
  pool.set_limit_bytes(1600);
  CachePool::Account large(pool, [&](std::size_t byte_count) { large.release_bytes(byte_count); });
  CachePool::Account small(pool, [](std::size_t) { FAIL(); });
  ASSERT_TRUE(large.try_reserve_bytes(1600));
  ASSERT_FALSE(small.try_reserve_bytes(100));

  pool.set_limit_bytes(1600);

  EXPECT_TRUE(small.try_reserve_bytes(100));
  EXPECT_EQ(large.get_used_bytes(), 1500);
}

}  // namespace
}  // namespace nearcut
