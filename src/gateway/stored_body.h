#pragma once

#include <filesystem>

#include "base/file.h"
#include "gateway/link_bottlenecks.h"
#include "gateway/response_file_budget.h"
#include "net/content_encoding.h"
#include "net/http_exchange.h"

namespace nearcut {

/// The body of a response, which is complete on the gateway's disk.
struct StoredBody {
  std::string_view content_type;
  std::uint64_t size = 0;
  /// May be called twice.
  BodyProducer produce_body;
};

/// Passes the bytes of `file` from `begin` to `end` to `sink`.
[[nodiscard]] Status send_file_range(const BodySink& sink, const File& file, std::uint64_t begin,
                                     std::uint64_t end);

/// Sends `body` with a Content-Length. If the client accepts a content encoding and `link_state`
/// justifies it, `body` is first compressed to a file in `directory`, so that a slow client holds
/// no encoder's memory.
[[nodiscard]] Status send_stored_body(HttpExchange& exchange, const StoredBody& body,
                                      ClientLinkState link_state,
                                      const std::filesystem::path& directory,
                                      ResponseFileBudget& disk_budget);

}  // namespace nearcut
