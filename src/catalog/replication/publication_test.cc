#include "catalog/replication/publication.h"

#include <gtest/gtest.h>

#include "catalog/replication/catalog_cache.h"

namespace nearcut {
namespace {

CatalogSnapshot append_publication(const CatalogSnapshot& snapshot, std::int64_t revision) {
  const auto put = PublicationChain::find_in_entries(snapshot.entries).append_publication().puts[0];
  return {revision, {{put.key, put.value, revision}}};
}

TEST(PublicationTest, TransactionThatIsRepeatedAfterARollbackIsAnotherPublication) {
  KeyValue entry = append_publication({}, 5).entries.front();
  const Publication lost = PublicationChain::parse_entry(&entry).get_last();
  EXPECT_TRUE(PublicationChain::parse_entry(&entry).covers_publication(lost));

  entry.mod_revision = 7;

  EXPECT_FALSE(PublicationChain::parse_entry(&entry).covers_publication(lost));
}

TEST(PublicationTest, OnlyItselfOrADescendantCompletesAPublication) {
  const auto get_last = [](const CatalogSnapshot& snapshot) {
    return PublicationChain::find_in_entries(snapshot.entries).get_last();
  };
  const CatalogSnapshot ancestor = append_publication({}, 1);
  const CatalogSnapshot own = append_publication(ancestor, 2);
  const CatalogSnapshot descendant = append_publication(own, 3);
  const CatalogSnapshot sibling = append_publication(ancestor, 4);
  const auto chain = PublicationChain::find_in_entries(descendant.entries);

  EXPECT_TRUE(chain.is_complete(get_last(own), {get_last(own)}));
  EXPECT_TRUE(chain.is_complete(get_last(own), {get_last(ancestor), get_last(descendant)}));
  EXPECT_FALSE(chain.is_complete(get_last(own), {get_last(ancestor), get_last(sibling),
                                                 get_last(append_publication(sibling, 5))}));
  EXPECT_FALSE(chain.is_complete(get_last(sibling), {get_last(descendant)}));
}

TEST(PublicationTest, CacheAdoptsNoCopyOfAnotherBranch) {
  // The cache is not started, so it sends etcd no request.
  EtcdClient etcd({.endpoints = {""}});
  CatalogCache cache(etcd, {});
  const CatalogSnapshot ancestor = append_publication({}, 1);
  const CatalogSnapshot known = append_publication(ancestor, 2);
  ASSERT_TRUE(cache.adopt_state(CatalogState(known)));

  EXPECT_FALSE(cache.adopt_state(CatalogState(append_publication(ancestor, 9))));
  EXPECT_TRUE(cache.adopt_state(CatalogState(append_publication(known, 3))));
  EXPECT_EQ(cache.get_revision(), 3);
}

}  // namespace
}  // namespace nearcut
