#include "service/catalog_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/hash.h"
#include "catalog/records/data_catalog.h"
#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

TEST(CatalogMemoryTest, GrowingCatalogEvictsFreeBlocks) {
  // The cache is not started, so it sends etcd no request.
  EtcdClient etcd({.endpoints = {""}});
  CatalogCache catalog(etcd, {});
  reserve_catalog_memory(catalog, /*shared_bytes=*/32 * kMebibyte);
  const MutableByteSpan mapping = get_mapping_pool().take_mapping(kMebibyte);
  mapping.front() = std::byte{1};
  get_mapping_pool().return_mapping(mapping);
  const auto is_resident = [&] {
    unsigned char flags = 0;
    return ::mincore(mapping.data(), 1, &flags) == 0 && (flags & 1) != 0;
  };

  ASSERT_TRUE(catalog.adopt_state(CatalogState({1, {{"catalog/record", "small", 1}}})));
  EXPECT_TRUE(is_resident());
  ASSERT_TRUE(catalog.adopt_state(
      CatalogState({2, {{"catalog/record", std::string(32 * kMebibyte, 'x'), 2}}})));
  EXPECT_FALSE(is_resident());
  // This restores the limit for other tests.
  EXPECT_TRUE(catalog.adopt_state(CatalogState({.revision = 3})));
}

TEST(CatalogMemoryTest, DefaultNodeHolds100000VersionsAnd10000Users) {
  const auto hash_text = [](const std::string& text) { return compute_sha256(as_byte_span(text)); };
  CatalogSnapshot snapshot{.revision = 1};
  for (int index = 0; index < 100'000; ++index) {
    const std::string name = fmt::format("sst-analysis-{}", index);
    const std::string ids = hash_text(name);
    DatasetRecord record;
    record.set_last_version(1);
    record.add_owners()->set_user(fmt::format("user{}", index % 10'000));
    VersionRecord& version = *record.mutable_latest();
    version.set_name(name);
    version.set_uuid(ids.substr(0, 32));
    version.set_generation(ids.substr(32));
    version.set_version(1);
    version.add_blob_ids(hash_text(name + "header"));
    version.add_blob_ids(hash_text(name + "page"));
    version.set_commit_time(1'700'000'000 + 977 * index);
    version.mutable_shape()->Resize(4, 1800 + index % 100);
    version.add_variable_names("sea_surface_temperature");
    version.add_variable_names("quality_level");
    version.set_uncompressed_bytes(7919ULL * index * index);
    snapshot.entries.push_back({get_dataset_key(name), record.SerializeAsString(), 1});
    if (index < 10'000) {
      snapshot.entries.push_back(
          {"catalog/users/" + name, hash_text(ids) + std::string(160, ' '), 1});
      snapshot.entries.push_back({"catalog/user-ids/" + name, ids.substr(0, 16), 1});
    }
  }

  const CatalogState state(std::move(snapshot));

  for (const NodeRole role : {NodeRole::storage, NodeRole::compute}) {
    EXPECT_LT(state.estimate_memory_bytes(),
              compute_catalog_limit(role, 512 * kMebibyte, CatalogGrowth::ordinary));
  }
  EXPECT_EQ(DataSnapshot(state).get_dataset("sst-analysis-4711").owners(0).user(), "user4711");
}

}  // namespace
}  // namespace nearcut
