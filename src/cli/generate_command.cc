#include "catalog/placement_map.h"
#include "cli/commands.h"
#include "cli/progress_line.h"
#include "cli/segment_shape_option.h"
#include "client/ingest/ingest_session.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

Status generate_dataset(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const auto segment_shape, parse_segment_shape(arguments));
  const auto seed = static_cast<std::uint64_t>(*arguments.find_integer("--seed"));
  NEARCUT_ASSIGN_OR_RETURN(
      Dataset dataset,
      describe_synthetic_dataset(*arguments.find_integer("--days"),
                                 *arguments.find_number("--resolution"), seed, segment_shape));
  dataset.name = arguments.get_text("DATASET");
  const std::int64_t segment_count = get_segment_count(dataset);
  const auto replica_count =
      static_cast<double>(segment_count * dataset.variables.size() * kReplicaCount);

  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  std::optional<ProgressLine> progress(std::in_place);
  const auto show_progress = [&](std::int64_t written_count) {
    progress->show_fraction(std::min(static_cast<double>(written_count) / replica_count, 1.0),
                            fmt::format("generating {} segments", segment_count));
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto session,
                           IngestSession::begin(connection, {.dataset = dataset,
                                                             .synthetic_seed = seed,
                                                             .on_commit_progress = show_progress}));
  NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session->commit());
  progress.reset();
  if (outcome.committed_version == 0) {
    return make_error(ErrorCode::unavailable,
                      "{} shards were lost before their second replica was written; repeat the "
                      "command to continue",
                      outcome.missing_shard_count);
  }
  fmt::print(stderr, "generated version {} of dataset '{}': {} x {} x {} cells in {} segments\n",
             outcome.committed_version, dataset.name, dataset.grid.time->size(),
             dataset.grid.lat->size(), dataset.grid.lon->size(), segment_count);
  return {};
}

}  // namespace

Command make_generate_command() {
  return {.name = "generate",
          .summary = "Generate a synthetic global dataset with `sst` and `quality_level`",
          .examples = {"nearcut generate sst --days 365 --resolution 0.25 --seed 7"},
          .parameters = {{.name = "DATASET",
                          .help = "The dataset to create, or a generated one to replace",
                          .is_required = true},
                         {.name = "--days",
                          .help = "The number of daily time steps from 2020-01-01",
                          .type = ValueType::integer,
                          .value_name = "N",
                          .is_required = true},
                         {.name = "--resolution",
                          .help = "The grid spacing, which must divide 180",
                          .type = ValueType::number,
                          .value_name = "DEGREES",
                          .is_required = true},
                         {.name = "--seed",
                          .help = "Equal seeds give equal values",
                          .type = ValueType::integer,
                          .value_name = "N",
                          .default_value = "0"},
                         make_segment_shape_option()},
          .run = generate_dataset};
}

}  // namespace nearcut
