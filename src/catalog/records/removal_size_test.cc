#include <gtest/gtest.h>

#include "base/bytes.h"
#include "catalog/records/record_removal.h"

#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

TEST(RemovalSizeTest, PurgesManyLongVersionsWithinTheRequestLimitOfEtcd) {
  constexpr std::size_t kMaxRequestBytes = 1536 * kKibibyte;
  DataSnapshot snapshot;
  for (int number = 1; number <= 20; ++number) {
    VersionRecord version;
    version.set_name("sst");
    version.set_uuid("u");
    version.set_version(number);
    for (int index = 0; index < 1500; ++index) {
      version.add_blob_ids(fmt::format("{:032}{:032}", number, index));
    }
    put_record(snapshot, get_retired_version_key(version), version);
  }
  const RemovalFilter filter{.is_expired = [](const VersionRecord&) { return true; }};

  while (snapshot.state.get_key_count() > 0) {
    const Transaction transaction =
        build_removal_transaction(snapshot, "sst", "u", filter, /*load_version=*/{}, /*now=*/0)
            .value();
    ASSERT_LT(transaction.puts.at(0).value.size(), kMaxRequestBytes);
    for (const std::string& key : transaction.deleted_keys) {
      ASSERT_TRUE(snapshot.state.find_entry(key));
      apply_events(snapshot, {{{key}, /*is_deleted=*/true}});
    }
  }
}

}  // namespace
}  // namespace nearcut
