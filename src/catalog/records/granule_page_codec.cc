#include "catalog/records/granule_page_codec.h"

namespace nearcut {
namespace {

void encode_interval(const Interval& interval, dataset_proto::Interval& output) {
  output.set_min(interval.min);
  output.set_max(interval.max);
}

Interval decode_interval(const dataset_proto::Interval& input) {
  return {input.min(), input.max()};
}

void encode_lines(const std::array<ScanLine, 2>& lines,
                  google::protobuf::RepeatedField<double>& output) {
  for (const ScanLine& line : lines) {
    for (const LocatedPixel& pixel : line) {
      for (const double number : {pixel.lat, pixel.lon, pixel.time}) {
        output.Add(number);
      }
    }
  }
}

std::array<ScanLine, 2> decode_lines(const google::protobuf::RepeatedField<double>& input) {
  std::array<ScanLine, 2> lines{};
  for (int index = 0; index < std::min(6, input.size() / 3); ++index) {
    lines[index / 3][index % 3] = {input[3 * index], input[3 * index + 1], input[3 * index + 2]};
  }
  return lines;
}

}  // namespace

void encode_granule_page(const GranulePage& page, dataset_proto::GranulePage& output) {
  output.set_granule_name(page.granule.name);
  output.set_platform(page.granule.platform);
  output.set_granule_digest(page.granule.digest);
  encode_interval(page.granule.time, *output.mutable_granule_time());
  output.set_granule_page_count(page.granule.page_count);
  output.set_granule_column_count(page.granule.column_count);
  output.set_instrument(page.granule.instrument);
  for (const ObservedCell& cell : page.granule.sample) {
    for (const auto number : {cell.hash, cell.first_second, cell.last_second, cell.pixel_count}) {
      output.add_granule_sample(number);
    }
  }
  output.set_granule_line_begin(page.granule.stored_lines.begin);
  output.set_granule_line_end(page.granule.stored_lines.end);
  encode_lines(page.granule.edge_lines, *output.mutable_granule_edge_lines());
  if (page.granule.stored_lines != kAllScanLines) {
    encode_lines(page.granule.adjacent_lines, *output.mutable_granule_adjacent_lines());
  }
  output.set_granule_first_checksums(page.granule.edge_checksums.front());
  output.set_granule_last_checksums(page.granule.edge_checksums.back());
  output.set_granule_line_count(page.granule.line_count);
  output.set_first_row(page.first_row);
  output.set_first_column(page.first_column);
  encode_interval(page.time, *output.mutable_time());
  encode_interval(page.lon, *output.mutable_lon());
  for (const Footprint& footprint : page.footprints) {
    dataset_proto::Footprint& encoded = *output.add_footprints();
    encoded.set_row_begin(footprint.rows.begin);
    encoded.set_row_end(footprint.rows.end);
    encoded.set_column_begin(footprint.columns.begin);
    encoded.set_column_end(footprint.columns.end);
    encoded.set_pixel_count(footprint.pixel_count);
    encode_interval(footprint.lat, *encoded.mutable_lat());
    encode_interval(footprint.lon, *encoded.mutable_lon());
  }
}

GranulePage decode_granule_page(const dataset_proto::GranulePage& input) {
  GranulePage page{.granule = {input.granule_name(), input.platform(), input.granule_digest(),
                               decode_interval(input.granule_time()), input.granule_page_count(),
                               input.granule_column_count(), input.instrument()},
                   .first_row = input.first_row(),
                   .first_column = input.first_column(),
                   .time = decode_interval(input.time()),
                   .lon = decode_interval(input.lon())};
  const auto& sample = input.granule_sample();
  for (int index = 0; index + 3 < sample.size(); index += 4) {
    page.granule.sample.push_back(
        {sample[index], sample[index + 1], sample[index + 2], sample[index + 3]});
  }
  page.granule.stored_lines = {input.granule_line_begin(), input.granule_line_end()};
  page.granule.edge_lines = decode_lines(input.granule_edge_lines());
  page.granule.adjacent_lines = decode_lines(input.granule_adjacent_lines());
  page.granule.edge_checksums = {input.granule_first_checksums(), input.granule_last_checksums()};
  page.granule.line_count = input.granule_line_count();
  page.footprints.reserve(input.footprints_size());
  for (const dataset_proto::Footprint& footprint : input.footprints()) {
    page.footprints.push_back({{footprint.row_begin(), footprint.row_end()},
                               {footprint.column_begin(), footprint.column_end()},
                               footprint.pixel_count(),
                               decode_interval(footprint.lat()),
                               decode_interval(footprint.lon())});
  }
  return page;
}

}  // namespace nearcut
