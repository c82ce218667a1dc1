#include "net/http_client.h"

#include <curl/curl.h>

#include <array>
#include <mutex>
#include <vector>

#include "base/text.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr long kTransferBufferBytes = 256 * kKibibyte;
constexpr long kMaxConnectionsPerHandle = 16;
constexpr std::size_t kMaxIdleHandleCount = 32;

/// A multi handle owns the open connections.
using MultiHandle = std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)>;

ErrorCode classify_curl_error(CURLcode code) {
  switch (code) {
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_SSL_CERTPROBLEM:
      return ErrorCode::failed_precondition;
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
      return ErrorCode::invalid_argument;
    default:
      return ErrorCode::unavailable;
  }
}

/// One request on a multi handle.
class HttpTransfer {
 public:
  HttpTransfer(CURLM* multi, const HttpRequest& request) : multi_(multi), request_(request) {}
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer() {
    curl_multi_remove_handle(multi_, easy_);
    curl_easy_cleanup(easy_);
    curl_slist_free_all(header_list_);
  }

  void configure_connection(const TlsFiles& tls, const std::string& interface) {
    curl_easy_setopt(easy_, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(easy_, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(easy_, CURLOPT_PROXY, "");
    curl_easy_setopt(easy_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(easy_, CURLOPT_CONNECTTIMEOUT_MS, long{request_.connect_timeout.count()});
    curl_easy_setopt(easy_, CURLOPT_ERRORBUFFER, error_text_.data());
    if (!interface.empty()) {
      curl_easy_setopt(easy_, CURLOPT_INTERFACE, interface.c_str());
    }
    if (!tls.ca_file.empty()) {
      curl_easy_setopt(easy_, CURLOPT_CAINFO, tls.ca_file.c_str());
      curl_easy_setopt(easy_, CURLOPT_CAPATH, nullptr);
    }
    if (!tls.certificate_file.empty()) {
      curl_easy_setopt(easy_, CURLOPT_SSLCERT, tls.certificate_file.c_str());
      curl_easy_setopt(easy_, CURLOPT_SSLKEY, tls.key_file.c_str());
    }
  }

  Result<HttpResponse> run_transfer() {
    NEARCUT_RETURN_IF_ERROR(configure_request());
    curl_multi_add_handle(multi_, easy_);
    activity_time_ = Clock::now();
    for (int running_count = 0;
         curl_multi_perform(multi_, &running_count) == CURLM_OK && running_count > 0;) {
      NEARCUT_RETURN_IF_ERROR(check_progress());
      curl_multi_poll(multi_, nullptr, 0, static_cast<int>(request_.poll_interval.count()),
                      nullptr);
    }
    NEARCUT_RETURN_IF_ERROR(body_status_);
    int message_count = 0;
    const CURLMsg* message = curl_multi_info_read(multi_, &message_count);
    const CURLcode code = message != nullptr ? message->data.result : CURLE_FAILED_INIT;
    if (code != CURLE_OK) {
      return make_request_error(classify_curl_error(code), error_text_[0] != '\0'
                                                               ? error_text_.data()
                                                               : curl_easy_strerror(code));
    }
    response_.status = get_status();
    for (curl_header* header = nullptr;
         (header = curl_easy_nextheader(easy_, CURLH_HEADER, -1, header)) != nullptr;) {
      response_.headers.emplace(to_lower_case(header->name), header->value);
    }
    return std::move(response_);
  }

 private:
  Status configure_request() {
    curl_easy_setopt(easy_, CURLOPT_URL, request_.url.c_str());
    curl_easy_setopt(easy_, CURLOPT_PATH_AS_IS, 1L);
    curl_easy_setopt(easy_, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    curl_easy_setopt(easy_, CURLOPT_NOBODY, long{request_.method == "HEAD"});
    curl_easy_setopt(easy_, CURLOPT_WRITEFUNCTION, &receive_body);
    curl_easy_setopt(easy_, CURLOPT_WRITEDATA, this);
    if (request_.on_body) {
      curl_easy_setopt(easy_, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    }
    HttpHeaders headers = request_.headers;
    if (!request_.token.empty()) {
      headers.emplace("Authorization", "Bearer " + request_.token);
    }
    if (!request_.body.empty() || request_.method == "POST" || request_.method == "PUT") {
      configure_body();
      headers.emplace("Content-Type", request_.content_type);
      // An empty value removes the header, and with it a round trip.
      headers.emplace("Expect", "");
    }
    for (const auto& [name, value] : headers) {
      if (value.find_first_of("\r\n") != std::string::npos) {
        return make_request_error(ErrorCode::invalid_argument,
                                  fmt::format("header '{}' contains a line break", name));
      }
      header_list_ = curl_slist_append(header_list_, fmt::format("{}: {}", name, value).c_str());
    }
    curl_easy_setopt(easy_, CURLOPT_HTTPHEADER, header_list_);
    return {};
  }

  void configure_body() {
    const std::string_view body = as_string_view(request_.body);
    curl_easy_setopt(easy_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    curl_easy_setopt(easy_, CURLOPT_POSTFIELDS, body.empty() ? "" : body.data());
    if (std::ssize(body) > kTransferBufferBytes) {
      curl_easy_setopt(easy_, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    }
  }

  static std::size_t receive_body(char* data, std::size_t /*unit*/, std::size_t size,
                                  void* context) {
    auto& transfer = *static_cast<HttpTransfer*>(context);
    if (transfer.request_.on_body && transfer.get_status() / 100 == 2) {
      transfer.body_status_ = transfer.request_.on_body(as_byte_span({data, size}));
    } else {
      transfer.response_.body.append(data, size);
    }
    transfer.activity_time_ = Clock::now();
    return transfer.body_status_ ? size : CURL_WRITEFUNC_ERROR;
  }

  Status check_progress() {
    curl_off_t uploaded_bytes = 0;
    curl_easy_getinfo(easy_, CURLINFO_SIZE_UPLOAD_T, &uploaded_bytes);
    if (std::exchange(uploaded_bytes_, uploaded_bytes) != uploaded_bytes) {
      activity_time_ = Clock::now();
    }
    if (Clock::now() - activity_time_ > request_.stall_timeout) {
      return make_request_error(
          ErrorCode::unavailable,
          fmt::format("no response for {} ms", request_.stall_timeout.count()));
    }
    if (request_.is_cancelled && request_.is_cancelled()) {
      return make_request_error(ErrorCode::cancelled, "cancelled");
    }
    return {};
  }

  int get_status() const {
    long status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &status);
    return static_cast<int>(status);
  }

  tl::unexpected<Error> make_request_error(ErrorCode code, std::string_view reason) const {
    return make_error(code, "{} {}: {}", request_.method, request_.url, reason);
  }

  CURLM* const multi_;
  const HttpRequest& request_;
  CURL* const easy_ = curl_easy_init();
  curl_slist* header_list_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpResponse response_;
  Status body_status_;
  curl_off_t uploaded_bytes_ = 0;
  Clock::time_point activity_time_;
};

}  // namespace

struct HttpClient::State {
  MultiHandle acquire_handle() {
    const std::lock_guard lock(mutex);
    if (idle_handles.empty()) {
      idle_handles.emplace_back(curl_multi_init(), curl_multi_cleanup);
      curl_multi_setopt(idle_handles.back().get(), CURLMOPT_MAXCONNECTS, kMaxConnectionsPerHandle);
    }
    MultiHandle handle = std::move(idle_handles.back());
    idle_handles.pop_back();
    return handle;
  }

  void release_handle(MultiHandle handle) {
    const std::lock_guard lock(mutex);
    if (idle_handles.size() < kMaxIdleHandleCount) {
      idle_handles.push_back(std::move(handle));
    }
  }

  TlsFiles tls;
  std::string interface;
  std::mutex mutex;
  std::vector<MultiHandle> idle_handles;
};

HttpClient::HttpClient(TlsFiles tls, const std::string& source_host)
    : state_(std::make_shared<State>()) {
  [[maybe_unused]] static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  state_->tls = std::move(tls);
  state_->interface = source_host.empty() ? "" : "host!" + source_host;
}

Result<HttpResponse> HttpClient::send_request(const HttpRequest& request) const {
  MultiHandle handle = state_->acquire_handle();
  Result<HttpResponse> response;
  {
    HttpTransfer transfer(handle.get(), request);
    transfer.configure_connection(state_->tls, state_->interface);
    response = transfer.run_transfer();
  }
  state_->release_handle(std::move(handle));
  return response;
}

}  // namespace nearcut
