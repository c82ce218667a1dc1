#include "worker/dataset_lookup.h"

namespace nearcut {

Result<std::shared_ptr<const Dataset>> DatasetLookup::resolve_dataset(
    const std::string& name, std::optional<std::int64_t> version, Time arrival_time) {
  if (version) {
    return data_.resolve_dataset(name, version);
  }
  std::unique_lock lock(mutex_);
  if (const auto entry = latest_by_name_.find(name);
      entry != latest_by_name_.end() && entry->second.start_time > arrival_time) {
    if (auto dataset = entry->second.dataset.lock()) {
      return dataset;
    }
  }
  lock.unlock();
  const Time start_time = std::chrono::steady_clock::now();
  NEARCUT_ASSIGN_OR_RETURN(auto dataset, data_.resolve_dataset(name, std::nullopt));
  lock.lock();
  std::erase_if(latest_by_name_, [](const auto& entry) { return entry.second.dataset.expired(); });
  if (Entry& entry = latest_by_name_[name]; entry.start_time < start_time) {
    entry = {start_time, dataset};
  }
  return dataset;
}

}  // namespace nearcut
