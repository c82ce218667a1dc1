#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cctype>
#include <string>

namespace nearcut {

void write_log(LogLevel level, std::string_view message) {
  static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                         spdlog::level::err};
  static const auto logger = spdlog::stderr_logger_mt("nearcut");
  std::string escaped;
  for (const char character : message) {
    if (std::iscntrl(static_cast<unsigned char>(character)) != 0) {
      escaped += fmt::format("\\x{:02x}", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  logger->log(kLevels.at(static_cast<std::size_t>(level)), escaped);
}

}  // namespace nearcut
