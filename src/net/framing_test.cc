#include "net/framing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "net/fragment_sizer.h"

namespace nearcut {
namespace {

using FrameKind = MessageFramePrefix::Kind;

QueuedMessage make_queued_message(std::string header, const std::string& payload,
                                  Lane lane = Lane::automatic) {
  return {{{Channel::data, 7}, std::move(header), copy_to_block(as_byte_span(payload)), lane}};
}

std::string take_bytes(MessageEncoder& encoder, std::size_t max_bytes = SIZE_MAX) {
  std::string stream;
  while (!encoder.is_empty() && stream.size() < max_bytes) {
    const std::string_view part =
        as_string_view(encoder.get_pending_bytes().front()).substr(0, max_bytes - stream.size());
    stream += part;
    std::ignore = encoder.commit_bytes(part.size());
  }
  return stream;
}

Result<std::vector<IncomingMessage>> decode_stream(std::string_view stream,
                                                   std::size_t max_read_bytes = SIZE_MAX,
                                                   bool is_authenticated = true) {
  MessageDecoder decoder;
  if (is_authenticated) {
    decoder.allow_large_messages();
  }
  std::vector<IncomingMessage> messages;
  while (!stream.empty()) {
    const MutableByteSpan destination = decoder.get_destination();
    const std::size_t byte_count = stream.copy(reinterpret_cast<char*>(destination.data()),
                                               std::min(destination.size(), max_read_bytes));
    stream.remove_prefix(byte_count);
    NEARCUT_ASSIGN_OR_RETURN(auto message, decoder.commit_bytes(byte_count));
    if (message) {
      messages.push_back(*std::move(message));
    }
  }
  return messages;
}

std::string encode_prefix(const MessageFramePrefix& prefix) {
  return std::string(as_string_view(std::as_bytes(std::span(&prefix, 1))));
}

TEST(FramingTest, RoundTripsPayloadsAroundTheFragmentSizeInAnyReadSize) {
  std::mt19937 random(1);
  std::vector<std::string> payloads;
  MessageEncoder encoder;
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, kMaxFragmentBytes - 1,
                                 kMaxFragmentBytes, 2 * kMaxFragmentBytes + 1}) {
    std::ranges::generate(payloads.emplace_back(size, '\0'), random);
    encoder.push_message(
        make_queued_message(std::string(size % 7, 'h'), payloads.back(), Lane::bulk));
  }
  const std::string stream = take_bytes(encoder);

  for (const std::size_t max_read_bytes : {1, 5, 12, 4096, 1 << 20}) {
    const auto messages = decode_stream(stream, max_read_bytes).value();
    ASSERT_EQ(messages.size(), payloads.size());
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      EXPECT_EQ(messages[index].type, (MessageType{Channel::data, 7}));
      EXPECT_EQ(messages[index].header, std::string(payloads[index].size() % 7, 'h'));
      EXPECT_TRUE(as_string_view(messages[index].payload.get_bytes()) == payloads[index]);
    }
  }
}

TEST(FramingTest, EarlierLanesOvertakeAPartlySentPayload) {
  MessageEncoder encoder;
  encoder.push_message(make_queued_message("bulk", std::string(3 * kMaxFragmentBytes, 'b')));
  std::string stream = take_bytes(encoder, 1000);
  encoder.push_message(make_queued_message("interactive", "i", Lane::interactive));
  encoder.push_message(make_queued_message("control", ""));
  stream += take_bytes(encoder);

  const auto messages = decode_stream(stream).value();

  ASSERT_EQ(messages.size(), 3U);
  EXPECT_EQ(messages[0].header, "control");
  EXPECT_EQ(messages[1].header, "interactive");
  EXPECT_EQ(messages[2].header, "bulk");
  EXPECT_LT(stream.find("control"), kMaxFragmentBytes + 100);
}

TEST(FramingTest, ControlMessageWaitsForOneFragmentOfTheCurrentSize) {
  constexpr std::size_t kFragmentBytes = FragmentSizer::kMinFragmentBytes;
  MessageEncoder encoder;
  encoder.push_message(make_queued_message("bulk", std::string(3 * kMaxFragmentBytes, 'b')));
  std::string stream = take_bytes(encoder, 1000);
  encoder.set_fragment_bytes(kFragmentBytes);
  stream += take_bytes(encoder, kMaxFragmentBytes);
  encoder.push_message(make_queued_message("control", ""));

  const std::string later_bytes = take_bytes(encoder);

  EXPECT_LT(later_bytes.find("control"), kFragmentBytes);
  EXPECT_EQ(decode_stream(stream + later_bytes).value().at(1).payload.size(),
            3 * kMaxFragmentBytes);
}

TEST(FramingTest, InteractivePayloadsDoNotStarveBulkPayloads) {
  constexpr std::size_t kFragmentBytes = FragmentSizer::kMinFragmentBytes;
  const std::string payload(kFragmentBytes, 'p');
  MessageEncoder encoder;
  encoder.set_fragment_bytes(kFragmentBytes);
  for (int index = 0; index < 43; ++index) {
    encoder.push_message(index < 3 ? make_queued_message("B", payload)
                                   : make_queued_message("i", payload, Lane::interactive));
  }
  // The transport relies on such a message to be the last.
  encoder.push_message(make_queued_message(".", "", Lane::bulk));

  const auto messages = decode_stream(take_bytes(encoder)).value();

  std::string order;
  for (const IncomingMessage& message : messages) {
    order += message.header;
  }
  EXPECT_GE(order.find('B'), 31U) << order;
  EXPECT_LT(order.rfind('B'), 39U) << order;
  EXPECT_EQ(order.back(), '.');
}

TEST(FragmentSizerTest, FragmentsTakeAFewMillisecondsAsTheRateChanges) {
  FragmentSizer sizer;
  EXPECT_EQ(sizer.get_fragment_bytes(), FragmentSizer::kMinFragmentBytes);
  for (const double bytes_per_second : {1e9, 1e5, 3e6, 1.25e8, 1e7}) {
    SCOPED_TRACE(bytes_per_second);
    for (int index = 0; index < 100; ++index) {
      const std::size_t byte_count = sizer.get_fragment_bytes();
      sizer.record_wait(
          std::chrono::duration<double>(static_cast<double>(byte_count) / bytes_per_second));
      sizer.record_write(byte_count);
    }
    const auto compute_fragment_bytes = [&](double seconds) {
      return std::clamp(static_cast<std::size_t>(seconds * bytes_per_second),
                        FragmentSizer::kMinFragmentBytes, kMaxFragmentBytes);
    };

    EXPECT_GE(sizer.get_fragment_bytes(), compute_fragment_bytes(0.003));
    EXPECT_LE(sizer.get_fragment_bytes(), compute_fragment_bytes(0.007));
  }
}

TEST(FragmentSizerTest, NewConnectionDoublesFragmentsUntilItWaits) {
  FragmentSizer sizer;
  sizer.record_write(sizer.get_fragment_bytes());
  for (std::size_t bytes = FragmentSizer::kMinFragmentBytes; bytes < 32 * kKibibyte; bytes *= 2) {
    EXPECT_EQ(sizer.get_fragment_bytes(), bytes);
    sizer.record_write(bytes);
  }

  sizer.record_wait(std::chrono::milliseconds(20));

  EXPECT_EQ(sizer.get_fragment_bytes(), FragmentSizer::kMinFragmentBytes);
}

TEST(FramingTest, RejectsInvalidFrames) {
  const std::string open_message = encode_prefix({.payload_size = 10});
  for (const std::string& stream :
       {encode_prefix({.kind = FrameKind{9}}), encode_prefix({.lane_index = kLaneCount}),
        encode_prefix({.body_size = kMaxMessageHeaderBytes + 1}),
        encode_prefix({.payload_size = kMaxMessagePayloadBytes + 1}),
        encode_prefix({.kind = FrameKind::fragment, .body_size = 1}), open_message + open_message,
        open_message + encode_prefix({.kind = FrameKind::fragment, .body_size = 11})}) {
    EXPECT_FALSE(decode_stream(stream).has_value());
  }
}

TEST(FramingTest, RejectsLargeMessagesBeforeAuthentication) {
  for (const auto& stream :
       {encode_prefix({.body_size = 513}), encode_prefix({.payload_size = 1})}) {
    EXPECT_TRUE(decode_stream(stream).has_value());
    EXPECT_FALSE(decode_stream(stream, SIZE_MAX, /*is_authenticated=*/false).has_value());
  }
}

}  // namespace
}  // namespace nearcut
