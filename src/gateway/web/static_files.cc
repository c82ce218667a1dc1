#include "gateway/web/static_files.h"

#include <algorithm>
#include <map>

#include "net/http_server.h"

namespace nearcut {
namespace {

/// Trusted Types make the browser refuse any conversion of a string to markup.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

std::string_view get_content_type(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kContentTypes = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".shp", kBinaryContentType},
      {".svg", "image/svg+xml"},
      {".yaml", "application/yaml"}};
  return kContentTypes.at(path.substr(path.rfind('.')));
}

Status send_embedded_file(std::string_view path, HttpExchange& exchange) {
  static const std::vector<EmbeddedFile> files = list_embedded_files();
  const auto file = std::ranges::find(files, path, &EmbeddedFile::path);
  if (file == files.end()) {
    return make_error(ErrorCode::not_found, "unknown path '/{}'", path);
  }
  exchange.set_header("Content-Security-Policy", kContentSecurityPolicy);
  exchange.set_header("Referrer-Policy", "no-referrer");
  if (!path.starts_with("console/vendor/")) {
    return exchange.send_response(get_content_type(path), file->contents);
  }
  // A large file is sent without a copy, and without raising the route's reservation.
  exchange.set_header("Cache-Control", "max-age=86400");
  NEARCUT_RETURN_IF_ERROR(exchange.begin_stream(get_content_type(path), file->contents.size()));
  return exchange.write_stream({as_byte_span(file->contents)});
}

}  // namespace

void add_static_file_routes(HttpServer& server) {
  server.add_route("GET", "/", kPublicRoute,
                   std::bind_front(send_embedded_file, "console/index.html"));
  server.add_route("GET", "/console/{file...}", kPublicRoute, [](HttpExchange& exchange) {
    return send_embedded_file("console/" + exchange.get_path_parameter("file"), exchange);
  });
  server.add_route("GET", "/openapi.yaml", kPublicRoute,
                   std::bind_front(send_embedded_file, "openapi.yaml"));
}

}  // namespace nearcut
