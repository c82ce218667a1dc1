#pragma once

#include "base/json.h"

namespace nearcut {

/// Adds the statistics of one response of a job (docs/reference/jobs.md) to those of its other
/// responses. Members that follow from the plan keep their value. All other numbers are summed: in
/// arrays by position, or by their member "node" if the elements have one. Either argument may be
/// null.
void add_statistics(Json& total, const Json& part);

}  // namespace nearcut
