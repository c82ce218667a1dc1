#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "result/direct_write.h"
#include "result/stream_decoder.h"
#include "result/stream_encoder.h"
#include "result/test_result.h"

namespace nearcut {
namespace {

using testing::HasSubstr;

struct RecordingConsumer : ResultConsumer {
  Status accept_description(const ResultDescription& received) override {
    description = received;
    return {};
  }
  Status accept_progress(const QueryProgress& progress) override {
    queue_position = progress.queue_position;
    return {};
  }
  std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    return 1001 * buffer.header.sequence_number;
  }
  Status accept_buffer(const ResultBufferView& buffer, Block /*frame*/) override {
    frames.emplace_back(as_string_view(std::as_bytes(std::span(&buffer.header, 1))));
    frames.back() += as_string_view(buffer.values);
    direct_write_shifts.push_back(
        get_direct_write_shift(buffer.values.data(), get_file_offset(buffer)));
    return {};
  }

  ResultDescription description;
  std::int64_t queue_position = 0;
  std::vector<std::string> frames;
  std::vector<std::size_t> direct_write_shifts;
};

class ResultStreamTest : public testing::Test {
 protected:
  ResultStreamEncoder create_encoder() {
    sent_frames_.clear();
    return ResultStreamEncoder([this](std::initializer_list<ByteSpan> parts) {
      sent_frames_.emplace_back();
      for (const ByteSpan part : parts) {
        sent_frames_.back() += as_string_view(part);
      }
      return Status();
    });
  }

  Status encode_response(const std::vector<std::string>& frames) {
    ResultStreamEncoder encoder = create_encoder();
    NEARCUT_RETURN_IF_ERROR(encoder.write_progress({.queue_position = 4}));
    NEARCUT_RETURN_IF_ERROR(encoder.write_description(description_, cursor_));
    for (const std::string& frame : frames) {
      NEARCUT_RETURN_IF_ERROR(encoder.write_buffer(as_byte_span(frame)));
    }
    return encoder.write_manifest(R"({"read_bytes":7})");
  }

  std::string get_response() const {
    return std::accumulate(sent_frames_.begin(), sent_frames_.end(), std::string());
  }

  /// Returns whether `response` completes the result.
  bool decode_response(std::string_view response) {
    ResultStreamDecoder decoder(cursor_, consumer_);
    return decoder.decode_bytes(as_byte_span(response)) && decoder.get_manifest();
  }

  void reset_client() {
    cursor_.reset();
    consumer_ = {};
  }

  ResultDescription description_ = describe_test_result({});
  const std::vector<std::string> frames_ = make_test_frames(description_);
  std::vector<std::string> sent_frames_;
  std::optional<Cursor> cursor_;
  RecordingConsumer consumer_;
};

TEST_F(ResultStreamTest, DecodesResponseByteByByte) {
  ASSERT_TRUE(encode_response(frames_));
  ResultStreamDecoder decoder(cursor_, consumer_);
  for (const char byte : get_response()) {
    ASSERT_TRUE(decoder.decode_bytes(as_byte_span({&byte, 1})));
  }

  ASSERT_TRUE(decoder.get_manifest());
  EXPECT_EQ(decoder.get_manifest()->statistics_text, R"({"read_bytes":7})");
  EXPECT_EQ(consumer_.frames, frames_);
  EXPECT_EQ(consumer_.queue_position, 4);
  EXPECT_EQ(serialize_description(consumer_.description), serialize_description(description_));
  EXPECT_EQ(cursor_->pinned_versions.at("dataset/sst"), 3);
}

TEST_F(ResultStreamTest, AlignsLargeBuffersWithTheirFileOffsets) {
  description_ = describe_test_result({{0, 2}, 0, {0, 200}, {0, 200}});
  const std::vector<std::string> frames = make_test_frames(description_);
  ASSERT_TRUE(encode_response(frames));
  const std::string response = get_response();
  for (const std::size_t piece_bytes : {std::size_t{7}, response.size()}) {
    reset_client();
    ResultStreamDecoder decoder(cursor_, consumer_);
    for (std::size_t offset = 0; offset < response.size(); offset += piece_bytes) {
      ASSERT_TRUE(decoder.decode_bytes(
          as_byte_span(std::string_view(response).substr(offset, piece_bytes))));
    }

    EXPECT_TRUE(consumer_.frames == frames);
    EXPECT_THAT(consumer_.direct_write_shifts, testing::Each(0));
  }
}

TEST_F(ResultStreamTest, DeliversEachBufferOnceAfterTruncation) {
  ASSERT_TRUE(encode_response(frames_));
  const std::string response = get_response();
  for (std::size_t length = 0; length < response.size(); length += 37) {
    reset_client();
    ASSERT_FALSE(decode_response(response.substr(0, length)));
    cursor_ = parse_query_request(format_query_request({"{}", "job", cursor_})).value().cursor;
    ASSERT_TRUE(encode_response(frames_));
    ASSERT_TRUE(decode_response(get_response()));
    ASSERT_EQ(consumer_.frames, frames_);
  }
}

TEST_F(ResultStreamTest, NeverCompletesWithFlippedBit) {
  ASSERT_TRUE(encode_response(frames_));
  const std::string response = get_response();
  for (std::size_t offset = 0; offset < response.size(); offset += 3) {
    std::string corrupt_response = response;
    corrupt_response[offset] ^= static_cast<char>(1 << offset % 7);
    reset_client();
    ASSERT_FALSE(decode_response(corrupt_response)) << "offset=" << offset;
    ASSERT_TRUE(std::equal(consumer_.frames.begin(), consumer_.frames.end(), frames_.begin()));
  }
}

TEST_F(ResultStreamTest, NeverCompletesWithDroppedOrRepeatedFrame) {
  ASSERT_TRUE(encode_response(frames_));
  const std::vector<std::string> original_frames = sent_frames_;
  for (std::size_t index = 1; index < original_frames.size(); ++index) {
    for (const std::string& text :
         {std::string(), original_frames[index] + original_frames[index]}) {
      sent_frames_ = original_frames;
      sent_frames_[index] = text;
      reset_client();
      EXPECT_FALSE(decode_response(get_response())) << "index=" << index;
    }
  }
}

TEST_F(ResultStreamTest, DropsFramesOfRepeatedTask) {
  std::vector<std::string> frames(frames_.begin(), frames_.begin() + 6);
  frames.insert(frames.end(), frames_.begin(), frames_.end());

  ASSERT_TRUE(encode_response(frames));

  EXPECT_TRUE(decode_response(get_response()));
  EXPECT_EQ(consumer_.frames, frames_);
}

TEST_F(ResultStreamTest, RefusesResumptionWithDifferentValues) {
  EXPECT_EQ(encode_response({frames_[0]}).error().code, ErrorCode::internal);
  ASSERT_FALSE(decode_response(get_response()));
  std::vector<std::string> frames = frames_;
  frames[0].back() ^= 1;

  EXPECT_EQ(encode_response(frames).error().code, ErrorCode::failed_precondition);
}

TEST_F(ResultStreamTest, RefusesForeignCursor) {
  cursor_ = Cursor{.computation_id = "other"};
  EXPECT_EQ(encode_response(frames_).error().code, ErrorCode::failed_precondition);
  cursor_ = Cursor{.computation_id = "computation", .complete_segments = {{0, 9}}};
  EXPECT_EQ(encode_response(frames_).error().code, ErrorCode::invalid_argument);
}

TEST_F(ResultStreamTest, RefusesCursorWithExcessiveBufferCount) {
  cursor_ = Cursor{.computation_id = "computation", .partial_segments = {{0, {1000, 0}}}};
  EXPECT_EQ(encode_response(frames_).error().code, ErrorCode::invalid_argument);
}

TEST_F(ResultStreamTest, CarriesFailureDetails) {
  ASSERT_TRUE(
      create_encoder().write_failure({{ErrorCode::unreadable_segments, "text"}, {{3, 5}}, 2.5}));
  ResultStreamDecoder decoder(cursor_, consumer_);

  ASSERT_TRUE(decoder.decode_bytes(as_byte_span(get_response())));

  const QueryFailure& failure = decoder.get_failure().value();
  EXPECT_EQ(failure.error.code, ErrorCode::unreadable_segments);
  EXPECT_THAT(failure.unreadable_segments, testing::ElementsAre(IndexRange{3, 5}));
  EXPECT_EQ(failure.retry_after_seconds, 2.5);
}

TEST(CursorTest, MergesSegmentsThatCompleteInAnyOrder) {
  std::vector<std::int64_t> segment_ids(200);
  std::iota(segment_ids.begin(), segment_ids.end(), 0);
  std::ranges::shuffle(segment_ids, std::mt19937(1));
  Cursor cursor;
  for (const std::int64_t segment_id : segment_ids) {
    ASSERT_FALSE(cursor.is_segment_complete(segment_id));
    ASSERT_TRUE(cursor.add_buffer({.segment_id = segment_id, .buffer_count = 1}, 0, 4));
    ASSERT_TRUE(cursor.is_segment_complete(segment_id));
    ASSERT_EQ(parse_cursor(convert_cursor_to_json(cursor)).value(), cursor);
  }
  EXPECT_THAT(cursor.complete_segments, testing::ElementsAre(IndexRange{0, 200}));
}

TEST(CursorTest, RejectsMalformedMembers) {
  for (const char* patch :
       {R"({"version":2})", R"({"computation_id":null})", R"({"result_bytes":1e300})",
        R"({"complete_segments":[[3,5],[0,1]]})", R"({"complete_segments":[[-1,1]]})",
        R"({"result_bytes":-1})", R"({"partial_segments":[[0,1,4294967296]]})",
        R"({"pinned_versions":{"dataset/sst":-1}})", R"({"complete_segments":[[0,1,2]]})",
        R"({"complete_segments":[3]})", R"({"partial_segments":[[0,0,0]]})",
        R"({"complete_segments":[[0,1]],"partial_segments":[[0,1,0]]})"}) {
    Json document = convert_cursor_to_json({});
    document.merge_patch(parse_json(patch, "patch").value());
    EXPECT_FALSE(parse_cursor(document)) << patch;
  }
}

TEST(QueryRequestTest, AcceptsQueryWithoutEnvelope) {
  EXPECT_EQ(parse_query_request(R"({"dataset": "sst"})").value().query_text,
            R"({"dataset":"sst"})");
}

TEST(QueryRequestTest, RejectsUnknownKeyAndUnsafeJobId) {
  EXPECT_THAT(parse_query_request(R"({"query":{},"curser":1})").error().message,
              HasSubstr("curser"));
  EXPECT_THAT(parse_query_request(R"({"query":{},"job_id":"../a"})").error().message,
              HasSubstr("job_id"));
}

}  // namespace
}  // namespace nearcut
