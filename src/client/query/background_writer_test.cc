#include "client/query/background_writer.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace nearcut {
namespace {

/// The write of result segment 0 ends after those of two later segments.
class ReorderingWriter final : public ResultWriter {
 public:
  explicit ReorderingWriter(Status first_status) : first_status_(std::move(first_status)) {}

  Status write_buffer(const ResultBufferView& buffer) override {
    if (buffer.header.segment_id > 0) {
      later_writes_.count_down();
      return {};
    }
    later_writes_.wait();
    is_first_written_ = true;
    return first_status_;
  }

  Status sync() override {
    EXPECT_TRUE(is_first_written_);
    return {};
  }

 private:
  const Status first_status_;
  std::latch later_writes_{2};
  std::atomic<bool> is_first_written_ = false;
};

TEST(BackgroundWriterTest, SavesCursorOnlyAfterAllEarlierWritesHaveSucceeded) {
  for (const Status& first_status : {Status(), Status(make_error(ErrorCode::io_error, "failed"))}) {
    BackgroundWriter writer(std::make_unique<ReorderingWriter>(first_status));
    bool is_cursor_saved = false;
    ASSERT_TRUE(writer.write_buffer({{.segment_id = 0}}, {}));
    ASSERT_TRUE(writer.write_buffer({{.segment_id = 1}}, {}));

    writer.start_checkpoint([&] {
      is_cursor_saved = true;
      return Status();
    });
    ASSERT_TRUE(writer.write_buffer({{.segment_id = 2}}, {}));

    EXPECT_EQ(writer.wait_until_idle().has_value(), first_status.has_value());
    EXPECT_EQ(is_cursor_saved, first_status.has_value());
  }
}

}  // namespace
}  // namespace nearcut
