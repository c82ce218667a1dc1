#include "schedule/coordinator/placement_model.h"

#include <algorithm>

#include "schedule/coordinator/statistics.h"

namespace nearcut::schedule {
namespace {

// journal/design/placement.md explains these values.

constexpr double kSizeDecay = 0.7;
/// CPU times are noisy, so they are averaged over more tasks.
constexpr double kTimeDecay = 0.95;
/// An earlier cut must save this factor of link bytes.
constexpr double kMinLinkSaving = 1.05;
/// An earlier cut is not trusted to be smaller than this. A few tasks that read almost nothing must
/// not move a strongly reducing chain behind the link.
constexpr double kMinTrustedLinkBytes = 0.03;
/// A whole result up to this size crosses the link sooner than the round trip of an earlier cut.
constexpr double kMaxUncutResultBytes = 64 * kKibibyte;
constexpr double kMinOverflowLinkBytes = 0.3;
/// The part of a task's CPU time that moving the task does not save.
constexpr double kFixedTaskNanoseconds = 1e6;
/// The part of a job's undeclared CPU time that cold caches or an interruption may explain.
constexpr double kNoiseNanoseconds = 25e6;
/// A lower measured cost of a registered filter may be that of starting its processes.
constexpr double kMinHeavyFilterCostOverReadCost = 8;
/// A heavy filter prefers compute nodes if this part of the saved time remains after the link's
/// cost.
constexpr double kMinBenefitFraction = 0.5;
/// Until the first measurement. Typical of float32 temperatures
/// (journal/design/result-compression.md).
constexpr double kAssumedResultCompressionRatio = 3;

}  // namespace

void PlacementModel::Estimate::add_sample(double value, double input_bytes, double decay) {
  value_ = decay * value_ + value;
  input_bytes_ = decay * input_bytes_ + input_bytes;
}

PlacementModel::PlacementModel(const JobDescription& job, const StoredRatios& stored_ratios,
                               const LinkEstimate& link, bool is_result_compressed,
                               FilterCostFactors* cost_factors)
    : profile_(job.get_chain_profile()),
      stored_ratios_(stored_ratios),
      link_(link),
      stages_(profile_.task_stage_count),
      is_result_compressed_(is_result_compressed),
      cost_factors_(cost_factors) {
  std::int64_t segment_id = job.get_segment_count() / 2;
  double task_count = static_cast<double>(job.get_segment_count()) *
                      static_cast<double>(job.get_task_count(segment_id));
  if (profile_.has_edge_partials) {
    // Only the task of every other segment runs.
    segment_id -= segment_id > 0 && job.get_task_count(segment_id) > 1 ? 1 : 0;
    task_count = static_cast<double>(job.get_segment_count()) / 2;
  }
  task_input_bytes_ = profile_.input_bytes / task_count;
  partial_bytes_ =
      static_cast<double>(job.get_partial_memory_bytes(segment_id)) / task_input_bytes_;
  has_independent_tasks_ = job.get_task_count(segment_id) == 1;
  for (const auto& [task, ratio] : stored_ratios) {
    mean_stored_ratio_ =
        mean_stored_ratio_.value_or(0) + ratio / static_cast<double>(stored_ratios.size());
  }
  if (mean_stored_ratio_) {
    // The weight of one exact prediction keeps nearly empty tasks from deciding the correction.
    const double stored_bytes = *mean_stored_ratio_ * task_input_bytes_;
    stored_ratio_correction_.add_sample(stored_bytes, stored_bytes, /*decay=*/1);
  }
  for (std::size_t index = 0; index < stages_.size(); ++index) {
    stages_[index].assumed_nanoseconds = profile_.stage_nanoseconds[index] / profile_.input_bytes;
  }
  for (const auto& [index, name] : profile_.registered_filters) {
    if (cost_factors != nullptr && cost_factors->contains(name)) {
      stages_[index].assumed_nanoseconds *= cost_factors->at(name);
    }
  }
  stages_.front().assumed_nanoseconds += profile_.read_nanoseconds / profile_.input_bytes;
  update_cuts();
}

void PlacementModel::add_measurement(const wire::Measurement& measurement, bool is_compute_node) {
  const auto input = static_cast<WorkInput>(measurement.input());
  const auto output = static_cast<WorkOutput>(measurement.output());
  const StageRange range = get_measured_stages(profile_, measurement);
  if (output == WorkOutput::result) {
    sent_fraction_.add_sample(
        static_cast<double>(measurement.output_bytes() - measurement.saved_output_bytes()),
        static_cast<double>(measurement.output_bytes()), kSizeDecay);
  }
  if (range.begin >= range.end || input == WorkInput::root_partial) {
    return;
  }
  const auto input_bytes = static_cast<double>(measurement.task_input_bytes());
  measured_input_bytes_ += input_bytes;
  const auto cpu_nanoseconds = static_cast<double>(measurement.cpu_nanoseconds());
  // Busy times are elapsed times, which include preemption.
  double busy_nanoseconds = 1;
  for (const wire::StageMeasurement& stage : measurement.stages()) {
    busy_nanoseconds += static_cast<double>(stage.busy_nanoseconds());
  }
  const double busy_scale = std::min(1.0, cpu_nanoseconds / busy_nanoseconds);
  for (std::size_t index = range.begin; index < std::min(range.end, stages_.size()); ++index) {
    const wire::StageMeasurement& stage = measurement.stages(static_cast<int>(index));
    const double read_nanoseconds =
        index == 0 ? cpu_nanoseconds - busy_scale * busy_nanoseconds : 0;
    StageEstimates& estimates = stages_[index];
    (is_compute_node ? estimates.compute_nanoseconds : estimates.storage_nanoseconds)
        .add_sample(busy_scale * static_cast<double>(stage.busy_nanoseconds()) + read_nanoseconds,
                    input_bytes, kTimeDecay);
    // The member of a shared scan reads less than it would have to send.
    if (index > 0 || measurement.shared_bytes() == 0) {
      estimates.cut_bytes.add_sample(
          static_cast<double>(index == 0 ? measurement.read_bytes() : stage.input_bytes()),
          input_bytes, kSizeDecay);
    }
  }
  if (output == WorkOutput::result) {
    result_bytes_.add_sample(static_cast<double>(measurement.output_bytes()), input_bytes,
                             kSizeDecay);
  }
  if (output == WorkOutput::partial) {
    sent_partial_bytes_.add_sample(
        static_cast<double>(measurement.output_bytes() - measurement.saved_output_bytes()),
        input_bytes, kSizeDecay);
    partial_bytes_ = sent_partial_bytes_.get_value_or(partial_bytes_);
  }
  const auto stored = stored_ratios_.find({measurement.segment_id(), measurement.task_index()});
  if (stored != stored_ratios_.end() && range.begin == 0 && measurement.shared_bytes() == 0) {
    stored_ratio_correction_.add_sample(static_cast<double>(measurement.read_bytes()),
                                        stored->second * input_bytes, /*decay=*/1);
  }
  for (const auto& [index, name] : profile_.registered_filters) {
    if (cost_factors_ != nullptr) {
      (*cost_factors_)[name] = find_heavy_cost_factor(index).value_or(1);
    }
  }
  update_cuts();
}

void PlacementModel::update_cuts() {
  for (const auto& [index, name] : profile_.registered_filters) {
    has_heavy_filter_ |= find_heavy_cost_factor(index).has_value();
  }
  cuts_ = choose_cuts(get_link_bytes(0));
}

std::optional<double> PlacementModel::find_heavy_cost_factor(std::size_t stage_index) const {
  const double nanoseconds =
      get_saved_nanoseconds(stage_index + 1, stage_index) * profile_.input_bytes;
  if (nanoseconds <= kMinHeavyFilterCostOverReadCost * profile_.read_nanoseconds) {
    return std::nullopt;
  }
  return nanoseconds / std::max(1.0, profile_.stage_nanoseconds[stage_index]);
}

bool PlacementModel::combines_on_compute() const {
  if (profile_.combiner_placement != Placement::automatic) {
    return profile_.combiner_placement == Placement::compute;
  }
  return cuts_.preferred_cut < stages_.size() ||
         partial_bytes_ * kMinLinkSaving < get_result_bytes();
}

bool PlacementModel::is_expanding(std::size_t cut_index) const {
  return get_result_bytes() > get_link_bytes(cut_index);
}

double PlacementModel::get_link_bytes(std::size_t cut_index) const {
  if (cut_index == 0 && mean_stored_ratio_) {
    return *mean_stored_ratio_ * stored_ratio_correction_.get_value_or(1);
  }
  if (cut_index < stages_.size()) {
    return stages_[cut_index].cut_bytes.get_value_or(profile_.cut_bytes[cut_index] /
                                                     profile_.input_bytes);
  }
  if (partial_bytes_ == 0 || profile_.combiner_placement == Placement::storage) {
    return get_result_bytes();
  }
  return profile_.combiner_placement == Placement::compute
             ? partial_bytes_
             : std::min(partial_bytes_, get_result_bytes());
}

double PlacementModel::get_task_link_bytes(TaskId task, std::size_t cut_index) const {
  const auto entry = stored_ratios_.find(task);
  return cut_index == 0 && entry != stored_ratios_.end()
             ? entry->second * stored_ratio_correction_.get_value_or(1)
             : get_link_bytes(cut_index);
}

double PlacementModel::get_result_bytes() const {
  return get_sent_fraction() *
         result_bytes_.get_value_or(profile_.result_bytes / profile_.input_bytes);
}

double PlacementModel::get_sent_fraction() const {
  return sent_fraction_.get_value_or(is_result_compressed_ ? 1 / kAssumedResultCompressionRatio
                                                           : 1);
}

double PlacementModel::get_saved_nanoseconds(std::size_t preferred_cut,
                                             std::size_t cut_index) const {
  const bool is_compute_node = cut_index > preferred_cut;
  double declared_sum = 0;
  double measured_sum = 0;
  for (std::size_t index = std::min(cut_index, preferred_cut);
       index < std::max(cut_index, preferred_cut); ++index) {
    const auto& [declared, cut_bytes, storage, compute] = stages_[index];
    declared_sum += declared;
    measured_sum += is_compute_node ? compute.get_value_or(storage.get_value_or(declared))
                                    : storage.get_value_or(compute.get_value_or(declared));
  }
  // A wrong decision costs less on a faster link.
  const double risk_factor =
      std::min(1.0, link_.byte_cost_nanoseconds / LinkEstimate().byte_cost_nanoseconds);
  const double noise = std::clamp(
      measured_sum - declared_sum, 0.0,
      risk_factor * kNoiseNanoseconds / std::max(measured_input_bytes_, task_input_bytes_));
  return measured_sum - noise - kFixedTaskNanoseconds / task_input_bytes_;
}

CutChoice PlacementModel::choose_task_cuts(TaskId task) const {
  return has_independent_tasks_ && stored_ratios_.contains(task)
             ? choose_cuts(get_task_link_bytes(task, /*cut_index=*/0))
             : cuts_;
}

CutChoice PlacementModel::choose_cuts(double stored_ratio) const {
  // Input that compresses less than that of the measured tasks has a result that does so too.
  const double measured_stored_ratio = stages_[0].cut_bytes.get_value_or(get_link_bytes(0));
  const double result_factor =
      partial_bytes_ == 0 && stored_ratio > measured_stored_ratio
          ? 1 / std::max(measured_stored_ratio / stored_ratio, get_sent_fraction())
          : 1;
  const auto get_bytes = [&](std::size_t cut_index) {
    return cut_index == 0
               ? stored_ratio
               : get_link_bytes(cut_index) * (cut_index == stages_.size() ? result_factor : 1);
  };
  CutChoice cuts{.preferred_cut = profile_.max_cut_index};
  double least_bytes = get_bytes(cuts.preferred_cut);
  const bool is_result_negligible = partial_bytes_ == 0 && cuts.preferred_cut == stages_.size() &&
                                    profile_.result_bytes <= kMaxUncutResultBytes;
  for (std::size_t cut_index = profile_.max_cut_index;
       !is_result_negligible && cut_index-- > profile_.min_cut_index;) {
    const double link_bytes = get_bytes(cut_index);
    if (std::max(kMinLinkSaving * link_bytes, kMinTrustedLinkBytes) < least_bytes) {
      cuts.preferred_cut = cut_index;
      least_bytes = link_bytes;
    }
  }
  const auto get_overflow_benefit = [&](std::size_t cut_index) {
    const double added_bytes = std::max(get_bytes(cut_index), kMinOverflowLinkBytes) - least_bytes;
    return get_saved_nanoseconds(cuts.preferred_cut, cut_index) -
           link_.byte_cost_nanoseconds * added_bytes;
  };
  double best_benefit = 0;
  for (std::size_t cut_index = profile_.min_cut_index; cut_index < cuts.preferred_cut;
       ++cut_index) {
    if (const double benefit = get_overflow_benefit(cut_index); benefit > best_benefit) {
      cuts.compute_overflow_cut = cut_index;
      best_benefit = benefit;
    }
  }
  // Every job starts a task on each preferred node before it overflows, which delays short jobs if
  // those nodes are the slower ones.
  if (has_heavy_filter_ && cuts.compute_overflow_cut &&
      best_benefit > kMinBenefitFraction *
                         get_saved_nanoseconds(cuts.preferred_cut, *cuts.compute_overflow_cut)) {
    return {.preferred_cut = *cuts.compute_overflow_cut,
            .can_overflow_to_storage = cuts.preferred_cut == stages_.size()};
  }
  cuts.can_overflow_to_storage = cuts.preferred_cut < stages_.size() &&
                                 profile_.max_cut_index == stages_.size() &&
                                 get_overflow_benefit(stages_.size()) > 0;
  return cuts;
}

}  // namespace nearcut::schedule
