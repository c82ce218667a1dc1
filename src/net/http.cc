#include "net/http.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "base/json_memory.h"
#include "base/text.h"
#include "net/http_client.h"
#include "net/http_exchange.h"

namespace nearcut {
namespace {

struct StatusMapping {
  ErrorCode code;
  int http_status;
};

/// The first match in either direction wins.
constexpr auto kStatusMappings = std::to_array<StatusMapping>({
    {ErrorCode::invalid_argument, 400},
    {ErrorCode::unauthenticated, 401},
    {ErrorCode::permission_denied, 403},
    {ErrorCode::not_found, 404},
    {ErrorCode::already_exists, 409},
    {ErrorCode::cancelled, 409},
    {ErrorCode::failed_precondition, 412},
    {ErrorCode::filter_failed, 422},
    {ErrorCode::resource_exhausted, 429},
    {ErrorCode::unavailable, 503},
    {ErrorCode::unavailable, 408},
    {ErrorCode::unavailable, 502},
    {ErrorCode::unavailable, 504},
});

}  // namespace

int get_http_status(ErrorCode code) {
  const auto* mapping = std::ranges::find(kStatusMappings, code, &StatusMapping::code);
  return mapping == kStatusMappings.end() ? 500 : mapping->http_status;
}

std::string format_error_body(const Error& error) {
  return format_json(
      {{"error", {{"code", get_error_code_name(error.code)}, {"message", error.message}}}});
}

Error parse_error_body(int http_status, std::string_view body) {
  const Result<Json> document = parse_json(body, "error response");
  if (document && document->contains("error")) {
    JsonObjectReader reader(document->at("error"), "error");
    const auto code = reader.get_optional<std::string>("code");
    const auto message = reader.get_optional<std::string>("message");
    if (code && message) {
      return {parse_error_code(*code), *message};
    }
  }
  const auto* mapping =
      std::ranges::find(kStatusMappings, http_status, &StatusMapping::http_status);
  return {mapping == kStatusMappings.end() ? ErrorCode::internal : mapping->code,
          fmt::format("HTTP status {}: {}", http_status, trim_whitespace(body.substr(0, 300)))};
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 || std::string_view("-._~").find(character) != std::string::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

std::string decode_url_component(std::string_view text) {
  constexpr std::size_t kEscapeLength = 3;
  std::string decoded;
  while (!text.empty()) {
    unsigned char byte = 0;
    const bool is_escape = text.size() >= kEscapeLength && text.front() == '%' &&
                           std::from_chars(&text[1], text.data() + kEscapeLength, byte, 16).ptr ==
                               text.data() + kEscapeLength;
    decoded += is_escape ? static_cast<char>(byte) : text.front();
    text.remove_prefix(is_escape ? kEscapeLength : 1);
  }
  return decoded;
}

Status check_response(const HttpResponse& response) {
  if (response.status / 100 != 2) {
    return tl::make_unexpected(parse_error_body(response.status, response.body));
  }
  return {};
}

Result<Json> parse_json_response(const HttpResponse& response) {
  NEARCUT_RETURN_IF_ERROR(check_response(response));
  return parse_json(response.body.empty() ? std::string_view("null") : response.body,
                    "the server's response");
}

std::optional<std::string> HttpExchange::find_query_parameter(std::string_view name) const {
  for (std::string_view rest = get_query_string(); !rest.empty();) {
    std::string pair(rest.substr(0, rest.find('&')));
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
    std::ranges::replace(pair, '+', ' ');
    const std::size_t equals = pair.find('=');
    if (decode_url_component(pair.substr(0, equals)) == name) {
      return equals == std::string::npos ? "" : decode_url_component(pair.substr(equals + 1));
    }
  }
  return std::nullopt;
}

Result<std::string> HttpExchange::read_text(std::size_t max_bytes) {
  return read_whole_body(max_bytes, [](std::string_view text) { return text.size(); });
}

Result<Json> HttpExchange::read_json(std::size_t max_bytes) {
  // Besides the text, this covers the lexer's buffers, and later one serialization of the document.
  const auto estimate_memory = [](std::string_view text) {
    return 4 * text.size() + estimate_parsed_json_bytes(text);
  };
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_whole_body(max_bytes, estimate_memory));
  return parse_json(text, "the request body");
}

Status HttpExchange::reserve_json_memory(std::size_t text_bytes) {
  // A JSON document of short values, and its text while that grows.
  constexpr std::size_t kMemoryBytesPerResponseByte = 12;
  return reserve_memory(
      std::min(kMemoryBytesPerResponseByte * text_bytes, get_memory_limit_bytes()));
}

Status HttpExchange::send_json(const Json& body, int http_status) {
  return send_response(kJsonContentType, format_json(body), http_status);
}

}  // namespace nearcut
