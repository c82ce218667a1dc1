#include "service/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace nearcut {

void MetricsRegistry::add_counter(const std::string& name, std::string help, Reader read,
                                  Labels labels) {
  add_gauge(name, std::move(help), std::move(read), std::move(labels));
  families_[name].is_counter = true;
}

void MetricsRegistry::add_gauge(const std::string& name, std::string help, Reader read,
                                Labels labels) {
  Family& family = families_[name];
  family.help = std::move(help);
  family.series.emplace_back(std::move(labels), std::move(read));
}

std::string MetricsRegistry::format_metrics() const {
  std::vector<prometheus::MetricFamily> samples;
  for (const auto& [name, family] : families_) {
    samples.push_back(
        {name, family.help,
         family.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    for (const auto& [labels, read] : family.series) {
      prometheus::ClientMetric& metric = samples.back().metric.emplace_back();
      metric.counter.value = metric.gauge.value = read();
      for (const auto& [label_name, label_value] : labels) {
        metric.label.push_back({label_name, label_value});
      }
    }
  }
  return prometheus::TextSerializer().Serialize(samples);
}

}  // namespace nearcut
