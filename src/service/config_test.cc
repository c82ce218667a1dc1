#include "service/config.h"

#include <gmock/gmock.h>

namespace nearcut {
namespace {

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

}  // namespace
}  // namespace nearcut
