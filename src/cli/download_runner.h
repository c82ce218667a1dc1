#pragma once

#include <filesystem>
#include <functional>

#include "cli/command.h"
#include "client/query/download.h"

namespace nearcut {

/// Returns the options "--connections" and "--stats".
[[nodiscard]] std::vector<Parameter> make_download_parameters();

/// Returns "--output", "--compress" and "--missing-value".
[[nodiscard]] std::vector<Parameter> make_output_parameters(bool is_output_required);

/// Runs a query and writes its result as the options of both functions above say.
[[nodiscard]] Status download_to_output(const Arguments& arguments, const std::string& query_text,
                                        PointColumns point_columns = {});

/// Returns a function that tells whether one of the signals has arrived. A second signal ends the
/// process at once. A hangup stays ignored under nohup.
[[nodiscard]] std::function<bool()> catch_signals(std::initializer_list<int> signal_numbers);

/// `path` may be a pipe.
[[nodiscard]] Status write_statistics(const std::string& path, const Json& statistics);

using DownloadFunction = std::function<Result<Json>(const Connection&, const DownloadOptions&)>;

/// Runs `download` for `nearcut query` or `nearcut resume`: connects, shows progress, stops at
/// SIGINT, SIGTERM or SIGHUP, and writes the statistics.
[[nodiscard]] Status run_download(const Arguments& arguments,
                                  const std::filesystem::path& output_path,
                                  const DownloadFunction& download);

}  // namespace nearcut
