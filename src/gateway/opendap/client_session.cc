#include "gateway/opendap/client_session.h"

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <vector>

#include "net/http.h"

namespace nearcut {
namespace {

constexpr std::string_view kCookiePrefix = "nearcut_dap=";
/// The stages of an opening: after the first .dds, after the .das, and after the second .dds.
constexpr std::string_view kStructureStage = "dds";
constexpr std::string_view kAttributeStage = "das";
constexpr std::string_view kOpenStage = "open";

struct Cookie {
  std::string stage;
  std::string connection_id;
  std::string uuid;
  std::optional<std::int64_t> version;
};

/// Returns empty fields unless the request has a cookie for `resource`.
Cookie read_cookie(const HttpExchange& exchange, std::string_view resource) {
  const std::string header = exchange.find_header("cookie").value_or("");
  const std::size_t prefix_offset = header.find(kCookiePrefix);
  if (prefix_offset == std::string::npos) {
    return {};
  }
  const std::size_t offset = prefix_offset + kCookiePrefix.size();
  const std::string value = header.substr(offset, header.find(';', offset) - offset);
  std::vector<std::string> fields;
  boost::split(fields, value, [](char character) { return character == ':'; });
  std::int64_t version = 0;
  if (fields.size() != 5 || fields[0] != resource ||
      std::from_chars(fields[4].data(), fields[4].data() + fields[4].size(), version).ec !=
          std::errc()) {
    return {};
  }
  return {fields[1], fields[2], fields[3], version};
}

/// A proxy may send the requests of one client over any of its connections.
bool is_forwarded(const HttpExchange& exchange) {
  return exchange.find_header("via") || exchange.find_header("forwarded") ||
         exchange.find_header("x-forwarded-for");
}

}  // namespace

bool is_libnetcdf_request(const HttpExchange& exchange) {
  return exchange.find_header("user-agent").value_or("").starts_with("oc4");
}

Result<DapSession> DapSession::begin_request(HttpExchange& exchange, std::string_view resource,
                                             std::string_view suffix) {
  DapSession session;
  session.resource_ = encode_url_component(resource);
  session.next_stage_ = kOpenStage;
  const Cookie cookie = read_cookie(exchange, session.resource_);
  bool is_pinned = suffix == ".dods";
  if (is_libnetcdf_request(exchange) && suffix == ".dds") {
    // With a persistent cookie jar, a failed opening must not affect the next one.
    exchange.set_header("Set-Cookie", fmt::format("{}none; Path=/", kCookiePrefix));
    // A truncated .das delivers its cookie, but ends its connection.
    const bool has_reconnected =
        !cookie.connection_id.empty() && cookie.connection_id != exchange.get_connection_id();
    if (cookie.stage == kStructureStage || has_reconnected) {
      return make_error(ErrorCode::unavailable,
                        "the request for the attributes (.das) failed; open the dataset again");
    }
    is_pinned = cookie.stage == kAttributeStage;
    if (!is_pinned) {
      session.next_stage_ = kStructureStage;
      session.connection_id_ = exchange.get_connection_id();
    }
  } else if (is_libnetcdf_request(exchange) && suffix == ".das") {
    // Otherwise the first .dds had the cookie of an unfinished opening, and so its version.
    is_pinned = cookie.stage == kStructureStage;
    session.next_stage_ = is_pinned ? kAttributeStage : kStructureStage;
    if (cookie.connection_id == exchange.get_connection_id() && !is_forwarded(exchange)) {
      session.connection_id_ = cookie.connection_id;
    }
  }
  if (is_pinned) {
    session.pinned_version_ = cookie.version;
    session.pinned_uuid_ = cookie.uuid;
  }
  return session;
}

Status DapSession::check_dataset(const Dataset& dataset) const {
  if (pinned_version_ && dataset.uuid != pinned_uuid_) {
    return make_error(ErrorCode::not_found,
                      "dataset '{}' was replaced after it was opened; open it again", dataset.name);
  }
  return {};
}

void DapSession::set_cookie(const Dataset& dataset, HttpExchange& exchange) const {
  exchange.set_header("Set-Cookie",
                      fmt::format("{}{}:{}:{}:{}:{}; Path=/", kCookiePrefix, resource_, next_stage_,
                                  connection_id_, dataset.uuid, dataset.version));
}

}  // namespace nearcut
