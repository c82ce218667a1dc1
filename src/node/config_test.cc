#include "node/config.h"

#include <gmock/gmock.h>

#include "node/authenticator.h"
#include "node/memory.h"

namespace nearcut {
namespace {

using namespace std::chrono_literals;

const std::string kRequiredSettings = R"(id = "storage-0"
role = "Storage"
data_directories = ["disk0", "/disk1"]
etcd_endpoints = ["https://127.0.0.1:2379"]
ca_file = "ca.pem"
certificate_file = "node.pem"
key_file = "node.key"
cluster_secret_file = "cluster.secret"
root_token_sha256 = "00"
)";

TEST(NodeConfigTest, DefaultsToLoopbackAndResolvesRelativePaths) {
  const auto config =
      parse_node_config("\xEF\xBB\xBF" + kRequiredSettings + "memory = '1 gib'\r\n", "/base");

  ASSERT_TRUE(config.has_value()) << config.error().message;
  EXPECT_THAT(config->data_directories, testing::ElementsAre("/base/disk0", "/disk1"));
  EXPECT_EQ(config->http_address.host, "127.0.0.1");
  EXPECT_EQ(config->memory_bytes, kGibibyte);
  EXPECT_FALSE(config->is_tls_enabled);
}

TEST(NodeConfigTest, EnablesTlsOffLoopback) {
  EXPECT_TRUE(parse_node_config(kRequiredSettings + "transport_address = '[2001:db8::1]:1'", "/")
                  .value()
                  .is_tls_enabled);
}

TEST(NodeConfigTest, NamesTheInvalidSetting) {
  for (const auto& [line, expected_message] : std::map<std::string, std::string>{
           {"memroy = 1", "unknown key 'memroy'"},
           {"memory = '1MiB'", "memory=1.0 MiB is below the minimum of 64.0 MiB"},
           {"memory = 'much'", "invalid byte size 'much'"},
           {"worker_threads = 0", "worker_threads=0"},
           {"http_address = 'host:80'", "invalid address 'host:80'"},
           {"http_address = '127.0.0.1:65536'", "invalid address"},
           {"http_address = '0.0.0.0:80'", "cannot be 0.0.0.0:80"},
           {"http_address = '192.0.2.1:80'\ntls = false", "tls=false needs loopback"},
           {"memory = ", "line 10"}}) {
    const auto config = parse_node_config(kRequiredSettings + line, "/");

    ASSERT_FALSE(config.has_value()) << line;
    EXPECT_THAT(config.error().message, testing::HasSubstr(expected_message));
  }
}

TEST(MemoryLayoutTest, PartsAddUpToTheBudget) {
  for (const NodeRole role : {NodeRole::storage, NodeRole::compute}) {
    for (const std::uint64_t budget : {kMinNodeMemoryBytes, 256 * kMebibyte + 1, 64 * kGibibyte}) {
      const MemoryLayout layout = compute_memory_layout(role, budget);

      EXPECT_EQ(layout.overhead_bytes + layout.block_cache_bytes + layout.work_bytes +
                    layout.combine_bytes + layout.delivery_bytes + layout.read_bytes +
                    layout.ingest_bytes + layout.request_bytes + layout.filter_bytes,
                budget);
    }
  }
}

TEST(RequestRateLimiterTest, AdmitsOneSecondOfRequestsAtOnceThenTheRate) {
  RequestRateLimiter limiter;
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(limiter.admit_request("alice", 10, start_time));
  }

  EXPECT_FALSE(limiter.admit_request("alice", 10, start_time + 99ms));
  EXPECT_TRUE(limiter.admit_request("bob", 10, start_time + 99ms));
  EXPECT_TRUE(limiter.admit_request("alice", 10, start_time + 100ms));
  EXPECT_FALSE(limiter.admit_request("alice", 10, start_time + 100ms));
}

}  // namespace
}  // namespace nearcut
