#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/text.h"

namespace nearcut {

void write_log(LogLevel level, std::string_view message) {
  static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                         spdlog::level::err};
  static const auto logger = spdlog::stderr_logger_mt("nearcut");
  logger->log(kLevels.at(static_cast<std::size_t>(level)), escape_control_characters(message));
}

}  // namespace nearcut
