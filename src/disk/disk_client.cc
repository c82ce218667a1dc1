#include "disk/disk_client.h"

#include <utility>

#include "base/hash.h"

namespace nearcut {
namespace {

thread_local DiskClient thread_client;

}  // namespace

DiskClient make_query_client(std::string_view user_name, bool is_small) {
  return {is_small ? IoClass::interactive : IoClass::bulk, compute_crc32c(as_byte_span(user_name))};
}

DiskClient get_thread_disk_client() { return thread_client; }

DiskClientScope::DiskClientScope(DiskClient client)
    : previous_client_(std::exchange(thread_client, client)) {}

DiskClientScope::~DiskClientScope() { thread_client = previous_client_; }

}  // namespace nearcut
