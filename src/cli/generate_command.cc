#include "base/text.h"
#include "catalog/records/dataset_validation.h"
#include "cli/commands.h"
#include "cli/discard_confirmation.h"
#include "cli/progress_line.h"
#include "cli/replication_commands.h"
#include "cli/segment_shape_option.h"
#include "client/ingest/ingest_session.h"
#include "client/ingest/swath_ingest.h"
#include "sources/swath/synthetic_granules.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

/// A node that fails between the synthesis and the commit held the only replica of its shards.
constexpr int kMaxSynthesisCount = 4;

/// Returns the committed version.
Result<std::int64_t> synthesize_and_commit(IngestSession& session) {
  const Dataset& dataset = session.get_dataset();
  const std::int64_t segment_count = get_segment_count(dataset);
  const std::int64_t shard_count = segment_count * std::ssize(dataset.variables);
  ProgressLine progress;
  const auto show_progress = [&](std::int64_t earlier_count, std::int64_t written_count) {
    progress.show_fraction(static_cast<double>(earlier_count + written_count) /
                               static_cast<double>(shard_count * session.get_replica_count()),
                           fmt::format("generating {} segments", segment_count));
  };
  IngestOutcome outcome;
  for (int count = 0; count < kMaxSynthesisCount; ++count) {
    // An equal command may have committed the attempt, which the commit then reports.
    if (const Status status = session.synthesize_shards(std::bind_front(show_progress, 0));
        !status && status.error().code != ErrorCode::failed_precondition) {
      return tl::make_unexpected(status.error());
    }
    NEARCUT_ASSIGN_OR_RETURN(outcome, session.commit(std::bind_front(show_progress, shard_count)));
    if (outcome.committed_version > 0) {
      return outcome.committed_version;
    }
  }
  return make_error(ErrorCode::unavailable,
                    "{} shards were lost before their second replica was written; repeat the "
                    "command to continue",
                    outcome.missing_shard_count);
}

Status generate_swath(const Arguments& arguments, std::uint64_t seed, IngestOptions options) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<GranuleSource> sources,
                           list_synthetic_granules(*arguments.find_integer("--days"),
                                                   *arguments.find_number("--resolution"), seed));
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(options.dataset_name));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  std::optional<ProgressLine> progress(std::in_place);
  options.quality_variable = arguments.find_text("--quality-variable");
  options.report_progress = [&](double fraction, std::string_view text) {
    progress->show_fraction(fraction, text);
  };
  options.report_warning = [](std::string_view) {};
  options.confirm_replacement = [&] {
    progress.emplace();
    return confirm_discard(connection, arguments, DiscardScope::latest_version);
  };
  NEARCUT_ASSIGN_OR_RETURN(const IngestSummary summary,
                           ingest_granules(connection, options, sources));
  progress.reset();
  fmt::print(stderr, "generated version {} of dataset '{}': {} pixels in {} granules\n",
             summary.version, options.dataset_name, summary.pixels->stored, sources.size());
  return {};
}

Status generate_dataset(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const auto segment_shape, parse_segment_shape(arguments));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t replica_count, parse_replicas_option(arguments));
  const auto seed = static_cast<std::uint64_t>(*arguments.find_integer("--seed"));
  const std::string layout_name = arguments.get_text("--layout");
  const std::optional<std::size_t> layout = find_name(kSourceLayoutNames, layout_name);
  if (!layout) {
    return make_error(ErrorCode::invalid_argument, "--layout is '{}', expected grid or swath",
                      layout_name);
  }
  if (static_cast<SourceLayout>(*layout) == SourceLayout::swath) {
    return generate_swath(arguments, seed,
                          {.dataset_name = arguments.get_text("DATASET"),
                           .segment_shape = segment_shape,
                           .replica_count = replica_count});
  }
  NEARCUT_ASSIGN_OR_RETURN(
      Dataset dataset,
      describe_synthetic_dataset(*arguments.find_integer("--days"),
                                 *arguments.find_number("--resolution"), seed, segment_shape));
  dataset.name = arguments.get_text("DATASET");
  NEARCUT_ASSIGN_OR_RETURN(
      dataset.quality_variable_name,
      choose_quality_variable(dataset, arguments.find_text("--quality-variable")));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const auto confirm_replacement = [&] {
    return confirm_discard(connection, arguments, DiscardScope::latest_version);
  };
  NEARCUT_ASSIGN_OR_RETURN(
      const auto session,
      IngestSession::begin(connection, {.dataset = dataset,
                                        .synthetic_seed = seed,
                                        .confirm_replacement = confirm_replacement,
                                        .replica_count = replica_count}));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, synthesize_and_commit(*session));
  fmt::print(stderr, "generated version {} of dataset '{}': {} x {} x {} cells in {} segments\n",
             version, dataset.name, dataset.grid.time->size(), dataset.grid.lat->size(),
             dataset.grid.lon->size(), get_segment_count(dataset));
  return {};
}

}  // namespace

Command make_generate_command() {
  return {
      .name = "generate",
      .summary = "Generate a synthetic global dataset with `sst` and `quality_level`",
      .examples = {"nearcut generate sst --days 365 --resolution 0.25 --seed 7",
                   "nearcut generate orbits --layout swath --days 2 --resolution 0.1"},
      .parameters = {{.name = "DATASET",
                      .help = "The dataset to create, or a generated one to replace",
                      .is_required = true},
                     {.name = "--days",
                      .help = "The number of daily time steps from 2020-01-01",
                      .type = ValueType::integer,
                      .value_name = "N",
                      .is_required = true},
                     {.name = "--resolution",
                      .help = "The grid spacing, which must divide 180, or that of pixels at nadir",
                      .type = ValueType::number,
                      .value_name = "DEGREES",
                      .is_required = true},
                     {.name = "--seed",
                      .help = "Equal seeds give equal values",
                      .type = ValueType::integer,
                      .value_name = "N",
                      .default_value = "0"},
                     {.name = "--layout",
                      .help = "A daily grid, or the orbits of a scanner like MODIS",
                      .value_name = "grid|swath",
                      .default_value = "grid"},
                     make_segment_shape_option(),
                     make_quality_variable_option(),
                     make_replicas_option(),
                     make_yes_flag()},
      .run = generate_dataset};
}

}  // namespace nearcut
