#pragma once

#include <algorithm>

namespace nearcut {

/// A token bucket that limits hedges to a fraction of the requests, plus a burst. Not thread-safe.
class HedgeBudget {
 public:
  HedgeBudget(double hedges_per_request, double burst_count)
      : hedges_per_request_(hedges_per_request), burst_count_(burst_count) {}

  void record_request() {
    token_count_ = std::min(token_count_ + hedges_per_request_, burst_count_);
  }
  [[nodiscard]] bool has_token() const { return token_count_ >= 1; }
  /// A hedge that needs no token also takes one if there is any.
  void record_hedge() { token_count_ = std::max(token_count_ - 1, 0.0); }

 private:
  double hedges_per_request_;
  double burst_count_;
  double token_count_ = burst_count_;
};

}  // namespace nearcut
