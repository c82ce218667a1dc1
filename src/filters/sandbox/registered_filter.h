#pragma once

#include "filters/registry.h"
#include "filters/sandbox/manifest.h"
#include "filters/sandbox/process_pool.h"

namespace nearcut {

/// Planning uses only `manifest`; the code is loaded when a task starts a process.
[[nodiscard]] FilterDefinition define_registered_filter(
    const FilterManifest& manifest, std::int64_t version, const sandbox::CodeLoader& load_code,
    const std::shared_ptr<sandbox::ProcessPool>& pool);

/// Defines the filter kAppliedFilterName, whose parameters hold its library and its declaration.
[[nodiscard]] FilterDefinition define_applied_filter(
    const std::shared_ptr<sandbox::ProcessPool>& pool);

}  // namespace nearcut
