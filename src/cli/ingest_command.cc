#include <cstdio>

#include "base/argument_text.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/discard_confirmation.h"
#include "cli/progress_line.h"
#include "cli/replication_commands.h"
#include "cli/segment_shape_option.h"
#include "cli/source_options.h"
#include "client/ingest/ingest.h"
#include "client/ingest/source_scan.h"

namespace nearcut {
namespace {

Result<IngestMode> parse_mode(const Arguments& arguments) {
  const bool is_append = arguments.has_value("--append");
  if (is_append && arguments.has_value("--replace")) {
    return make_error(ErrorCode::invalid_argument, "--append and --replace exclude each other");
  }
  const bool is_update = arguments.has_value("--update");
  if (is_update && (is_append || arguments.has_value("--replace"))) {
    return make_error(ErrorCode::invalid_argument, "--update and {} exclude each other",
                      is_append ? "--append" : "--replace");
  }
  if (arguments.has_value("--skip-existing")) {
    return is_append ? Result<IngestMode>(IngestMode::append_new_steps)
                     : make_error(ErrorCode::invalid_argument, "--skip-existing requires --append");
  }
  if (is_append || is_update) {
    return is_append ? IngestMode::append : IngestMode::update;
  }
  return arguments.has_value("--replace") ? IngestMode::replace : IngestMode::create;
}

Result<CoincidenceRule> parse_coincidence_rule(const Arguments& arguments) {
  const std::optional<std::string> text = arguments.find_text("--coincident-pixels");
  if (!text) {
    return CoincidenceRule::refuse;
  }
  if (text != "repeated" && text != "distinct") {
    return make_error(ErrorCode::invalid_argument,
                      "--coincident-pixels is '{}', expected repeated or distinct", *text);
  }
  return text == "repeated" ? CoincidenceRule::repeated : CoincidenceRule::distinct;
}

Result<SeriesOptions> parse_series_options(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(SeriesOptions options, parse_source_options(arguments));
  for (const std::string& text : arguments.get_texts("--variables")) {
    std::ranges::move(split_list(text), std::back_inserter(options.cf_options.variable_names));
  }
  options.collects_questions = arguments.has_value("--inspect");
  return options;
}

Status parse_part(const std::string& text, IngestOptions& options) {
  int number = 0;
  int count = 0;
  char surplus = 0;
  if (std::sscanf(text.c_str(), "%5d /%5d %c", &number, &count, &surplus) != 2 || number < 1 ||
      number > count) {
    return make_error(ErrorCode::invalid_argument,
                      "--part is '{}', expected I/N with 1 <= I <= N <= 99999", text);
  }
  options.part_index = number - 1;
  options.part_count = count;
  return {};
}

Result<IngestOptions> parse_options(const Arguments& arguments) {
  IngestOptions options{.dataset_name = arguments.get_text("DATASET"),
                        .path_arguments = arguments.get_texts("PATH")};
  NEARCUT_ASSIGN_OR_RETURN(options.mode, parse_mode(arguments));
  NEARCUT_ASSIGN_OR_RETURN(options.series_options, parse_series_options(arguments));
  NEARCUT_ASSIGN_OR_RETURN(options.coincidence_rule, parse_coincidence_rule(arguments));
  NEARCUT_ASSIGN_OR_RETURN(options.segment_shape, parse_segment_shape(arguments));
  options.quality_variable = arguments.find_text("--quality-variable");
  NEARCUT_ASSIGN_OR_RETURN(options.replica_count, parse_replicas_option(arguments));
  if (options.replica_count != 0 && is_change_mode(options.mode)) {
    return make_error(ErrorCode::invalid_argument,
                      "--append and --update keep the replica count; omit --replicas, and run "
                      "`nearcut dataset set-replicas {} {}`",
                      options.dataset_name, options.replica_count);
  }
  NEARCUT_ASSIGN_OR_RETURN(options.memory_bytes, parse_byte_size(arguments.get_text("--memory")));
  NEARCUT_RETURN_IF_ERROR(parse_part(arguments.get_text("--part"), options));
  options.max_reader_count = arguments.find_integer("--readers");
  if (options.max_reader_count.value_or(1) < 1) {
    return make_error(ErrorCode::invalid_argument, "--readers is {}, expected at least 1",
                      *options.max_reader_count);
  }
  return options;
}

std::string format_summary(const IngestOptions& options, const IngestSummary& summary) {
  const char* const steps = summary.pixels ? "granules" : "time steps";
  if (summary.new_step_count + summary.replaced_step_count == 0) {
    return fmt::format(
        "version {} of dataset '{}' already has all {} {} of the sources; nothing was "
        "{}",
        summary.version, options.dataset_name, summary.existing_step_count, steps,
        options.mode == IngestMode::update ? "changed" : "appended");
  }
  std::string text =
      summary.version == 0
          ? fmt::format(
                "stored part {}/{} of dataset '{}'; the version is committed when the other parts "
                "have stored {} more shards",
                options.part_index + 1, options.part_count, options.dataset_name,
                summary.missing_shard_count)
          : fmt::format("committed version {} of dataset '{}': {} new {} of {} from {} sources",
                        summary.version, options.dataset_name, summary.new_step_count, steps,
                        join_names(summary.variable_names), summary.file_count);
  if (summary.replaced_step_count > 0) {
    text += fmt::format("; replaced {} {}", summary.replaced_step_count, steps);
  }
  if (const std::optional<PixelCounts>& pixels = summary.pixels) {
    text +=
        fmt::format("; stored {} pixels, and dropped {} without a position and {} without a time",
                    pixels->stored, pixels->without_position, pixels->without_time);
    if (pixels->repeated > 0) {
      text += fmt::format("; skipped {} pixels that adjacent granules repeat", pixels->repeated);
    }
  }
  text += fmt::format("; uploaded {} segments ({} uncompressed)", summary.uploaded_segment_count,
                      format_byte_size(summary.uploaded_bytes));
  if (summary.reused_segment_count > 0) {
    text += fmt::format("; reused {} segments of an earlier run", summary.reused_segment_count);
  }
  if (summary.existing_step_count > 0) {
    text += fmt::format("; skipped {} existing {}", summary.existing_step_count, steps);
  }
  if (summary.spill_file_bytes > 0) {
    text += fmt::format("; used {} of temporary disk space",
                        format_byte_size(summary.spill_file_bytes));
  }
  return text;
}

/// Calls `run` with `options` that report to the terminal, and clears the progress line afterwards.
template <typename Function>
auto run_with_progress(IngestOptions options, const Function& run) {
  std::optional<ProgressLine> progress(std::in_place);
  options.report_progress = [&](double fraction, std::string_view text) {
    progress->show_fraction(fraction, text);
  };
  options.report_warning = [&](std::string_view message) {
    progress.emplace();
    fmt::print(stderr, "warning: {}\n", escape_control_characters(message));
  };
  return run(options, progress);
}

Status print_inspection(const IngestOptions& parsed_options) {
  const auto inspect = [](const IngestOptions& options, auto&) { return inspect_sources(options); };
  NEARCUT_ASSIGN_OR_RETURN(const std::string profile, run_with_progress(parsed_options, inspect));
  fmt::print("{}", profile);
  return {};
}

Status run_ingest(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestOptions options, parse_options(arguments));
  if (options.series_options.collects_questions) {
    return print_inspection(options);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const auto ingest = [&](IngestOptions& reporting, std::optional<ProgressLine>& progress) {
    reporting.confirm_replacement = [&] {
      progress.emplace();
      return confirm_discard(connection, arguments, DiscardScope::latest_version);
    };
    reporting.confirm_update = [&](std::int64_t count, std::string_view noun) {
      progress.emplace();
      return confirm_step_discard(connection, arguments, "replaces", count, noun);
    };
    return ingest_sources(connection, reporting);
  };
  NEARCUT_ASSIGN_OR_RETURN(const IngestSummary summary, run_with_progress(options, ingest));
  fmt::print(stderr, "{}\n", escape_control_characters(format_summary(options, summary)));
  return {};
}

}  // namespace

Command make_ingest_command() {
  Command command{
      .name = "ingest",
      .summary = "Load NetCDF files and Zarr stores into a dataset",
      .examples = {"nearcut ingest sst /archive/sst --variables sst,quality_level",
                   "nearcut ingest sst /archive/sst --inspect",
                   "nearcut ingest sst /archive/sst/20240101.nc --append",
                   "nearcut ingest sst /archive/sst/reprocessed --update",
                   "nearcut ingest sst paths.txt --part 2/8"},
      .parameters =
          {{.name = "DATASET", .help = "The dataset to create or extend", .is_required = true},
           {.name = "PATH",
            .help = "NetCDF files, Zarr stores, directories, or lists of paths (*.txt, or - for "
                    "standard input), in any order",
            .is_required = true,
            .is_repeated = true},
           {.name = "--variables",
            .help = "The variables to load; the default is all on the grid",
            .value_name = "A,B",
            .is_repeated = true},
           make_segment_shape_option(),
           make_quality_variable_option(),
           make_replicas_option(),
           {.name = "--append",
            .help = "Add time steps after the dataset's last one",
            .type = ValueType::flag},
           {.name = "--skip-existing",
            .help = "With --append, skip existing time steps without comparing their values, and "
                    "insert late ones",
            .type = ValueType::flag},
           {.name = "--update",
            .help = "Replace the time steps that the dataset has, and insert the others",
            .type = ValueType::flag},
           {.name = "--replace",
            .help =
                "Discard the whole dataset, even if the files hold less data or other quantities",
            .type = ValueType::flag},
           {.name = "--coincident-pixels",
            .help = "Whether the pixels of granules that coincide, as under two names of a "
                    "platform, are the same observations; the default is to ask",
            .value_name = "repeated|distinct"},
           make_yes_flag(),
           {.name = "--inspect",
            .help = "Print the source profile and its open questions as TOML, and load nothing",
            .type = ValueType::flag},
           {.name = "--part",
            .help = "Upload one of N parts, each from any host; the last to finish commits",
            .value_name = "I/N",
            .default_value = "1/1"},
           {.name = "--readers",
            .help = "The most threads that read source chunks; the default is one per processor",
            .type = ValueType::integer,
            .value_name = "N"},
           {.name = "--memory",
            .help = "The memory limit, without one source chunk per reading thread",
            .value_name = "SIZE",
            .default_value = "1GiB"}},
      .run = run_ingest};
  return add_source_options(std::move(command));
}

}  // namespace nearcut
