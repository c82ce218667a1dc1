#pragma once

#include <functional>
#include <string>

#include "client/connection.h"
#include "result/stream_decoder.h"

namespace nearcut {

[[nodiscard]] std::string generate_job_id();

/// Runs `request` on a random gateway and passes each result buffer to `consumer` exactly once. If
/// the gateway fails, continues on the next one. `request.cursor` always includes the buffers that
/// `consumer` has been given. With `request.connection_count`, several threads may call `consumer`,
/// one at a time.
///
/// Returns the statistics as a JSON object once the manifest is verified. Returns
/// ErrorCode::cancelled soon after `is_interrupted` returns true. A full queue is no error if
/// `request` has a cursor or `is_resumption` is true.
[[nodiscard]] Result<Json> stream_query(const Connection& connection, QueryRequest& request,
                                        ResultConsumer& consumer,
                                        const std::function<bool()>& is_interrupted,
                                        bool is_resumption = false);

}  // namespace nearcut
