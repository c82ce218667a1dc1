#include "gateway/stored_body.h"

#include <algorithm>
#include <vector>

#include "gateway/file_response.h"
#include "net/spool.h"

namespace nearcut {
namespace {

constexpr std::size_t kSendBufferBytes = 32 * kKibibyte;
/// A smaller body fits in the first packets of a connection.
constexpr std::uint64_t kMinEncodedBodyBytes = 4 * kKibibyte;

bool should_encode_body(const HttpExchange& exchange, const StoredBody& body,
                        ClientLinkState link_state) {
  // Browsers and libraries accept an encoding by default, but curl only if its user asks for one.
  const bool is_requested = exchange.find_header("user-agent").value_or("").starts_with("curl/");
  return body.size >= kMinEncodedBodyBytes &&
         (is_requested || should_encode_content(link_state, exchange.is_client_local(), body.size));
}

Status send_body(HttpExchange& exchange, const StoredBody& body) {
  NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
  NEARCUT_RETURN_IF_ERROR(exchange.begin_stream(body.content_type, body.size));
  return body.produce_body([&](ByteSpan bytes) { return exchange.write_stream({bytes}); });
}

}  // namespace

Status send_file_range(const BodySink& sink, const File& file, std::uint64_t begin,
                       std::uint64_t end) {
  std::vector<std::byte> buffer;
  for (std::uint64_t offset = begin; offset < end; offset += buffer.size()) {
    buffer.resize(std::min(kSendBufferBytes, end - offset));
    NEARCUT_RETURN_IF_ERROR(file.read_at(offset, buffer));
    NEARCUT_RETURN_IF_ERROR(sink(buffer));
  }
  return {};
}

Status send_stored_body(HttpExchange& exchange, const StoredBody& body, ClientLinkState link_state,
                        const std::filesystem::path& directory, ResponseFileBudget& disk_budget) {
  exchange.set_header("Vary", "Accept-Encoding");
  const auto encoding =
      select_content_encoding(exchange.find_header("accept-encoding").value_or(""));
  if (!encoding || !should_encode_body(exchange, body, link_state)) {
    return send_body(exchange, body);
  }
  auto disk_reservation = disk_budget.try_reserve_bytes(body.size, exchange.get_user());
  if (!disk_reservation) {
    return send_body(exchange, body);
  }
  NEARCUT_RETURN_IF_ERROR(exchange.reserve_memory(
      kContentEncoderBytes, [&] { return check_client_connection(exchange); }));
  NEARCUT_ASSIGN_OR_RETURN(const File file, create_unlinked_file(directory));
  std::uint64_t size = 0;
  NEARCUT_RETURN_IF_ERROR(encode_body(*encoding, body.produce_body, [&](ByteSpan bytes) {
    const std::uint64_t offset = std::exchange(size, size + bytes.size());
    return size < body.size ? file.write_at(offset, bytes) : Status();
  }));
  if (size >= body.size) {
    return send_body(exchange, body);
  }
  disk_reservation->shrink_to(size);
  exchange.set_header("Content-Encoding", get_content_encoding_name(*encoding));
  const auto send_file = [&](const BodySink& sink) { return send_file_range(sink, file, 0, size); };
  return send_body(exchange, {body.content_type, size, send_file});
}

}  // namespace nearcut
