#pragma once

#include <string_view>
#include <vector>

namespace nearcut {

class HttpServer;

struct EmbeddedFile {
  /// Relative to src/gateway/web.
  std::string_view path;
  std::string_view contents;
};

/// Is defined in the source file that cmake/EmbedFiles.cmake generates.
[[nodiscard]] std::vector<EmbeddedFile> list_embedded_files();

/// Serves the web console and the OpenAPI document. They hold no data, so they need no token.
void add_static_file_routes(HttpServer& server);

}  // namespace nearcut
