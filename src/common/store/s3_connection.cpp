#include "common/store/s3_connection.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/store/abandonment.hpp"
#include "common/store/openssl_use.hpp"

namespace tp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr long kTransferBufferBytes = 256L << 10;
constexpr curl_off_t kMaxReservedBytes = curl_off_t{256} << 20;
constexpr std::chrono::milliseconds kMaxConnectTime{4000};  // Lets two lost SYNs be sent again.
constexpr long kSilencesPerRequest = 60;                    // Bounds a request that only trickles.
constexpr int kProgressPeriodMs = 1000;

// The kernel takes megabytes at once, which a busy link may need many seconds to deliver.
int unacknowledged_bytes(curl_socket_t socket) {
  int bytes = 0;
  return ::ioctl(socket, SIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

using Sockets = std::set<curl_socket_t>;

// The state that libcurl's callbacks share.
struct Transfer {
  CURL* curl = nullptr;
  const Buffers* body = nullptr;
  std::chrono::milliseconds silence_limit{};
  const Sockets* sockets = nullptr;
  size_t piece = 0;
  size_t offset_in_piece = 0;
  bool headers_ended = false;
  std::string received;
  curl_off_t bytes_moved = 0;
  Clock::time_point last_moved = Clock::now();
};

size_t on_send(char* into, size_t /*one*/, size_t room, void* state) {
  auto& transfer = *static_cast<Transfer*>(state);
  size_t filled = 0;
  while (filled < room && transfer.piece < transfer.body->size()) {
    const std::string_view piece = (*transfer.body)[transfer.piece].text();
    const size_t copied = piece.copy(into + filled, room - filled, transfer.offset_in_piece);
    filled += copied;
    transfer.offset_in_piece += copied;
    if (transfer.offset_in_piece == piece.size()) {
      ++transfer.piece;
      transfer.offset_in_piece = 0;
    }
  }
  return filled;
}

// libcurl starts a request again by itself when a kept connection turns out to be dead.
int on_rewind(void* state, curl_off_t offset, int origin) {
  if (offset != 0 || origin != SEEK_SET) return CURL_SEEKFUNC_FAIL;
  auto& transfer = *static_cast<Transfer*>(state);
  transfer.piece = transfer.offset_in_piece = 0;
  return CURL_SEEKFUNC_OK;
}

// The lines of interim answers, such as "100 Continue", and the trailers of a chunked body come here too.
size_t on_header(char* bytes, size_t /*one*/, size_t size, void* state) {
  auto& transfer = *static_cast<Transfer*>(state);
  const std::string_view line(bytes, size);
  if (line.starts_with("HTTP/")) transfer.headers_ended = false;
  if (line == "\r\n" || line == "\n") transfer.headers_ended = true;
  return size;
}

size_t on_receive(char* bytes, size_t /*one*/, size_t size, void* state) {
  auto& transfer = *static_cast<Transfer*>(state);
  if (transfer.received.empty()) {
    curl_off_t length = 0;
    curl_easy_getinfo(transfer.curl, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    transfer.received.reserve(static_cast<size_t>(std::clamp<curl_off_t>(length, 0, kMaxReservedBytes)));
  }
  transfer.received.append(bytes, size);
  return size;
}

int on_progress(void* state, curl_off_t /*to_receive*/, curl_off_t received, curl_off_t /*to_send*/,
                curl_off_t sent) {
  auto& transfer = *static_cast<Transfer*>(state);
  const auto now = Clock::now();
  curl_off_t moved = received + sent;
  if (transfer.body != nullptr) {
    for (const curl_socket_t socket : *transfer.sockets) moved -= unacknowledged_bytes(socket);
  }
  if (std::exchange(transfer.bytes_moved, moved) != moved) transfer.last_moved = now;
  return now - transfer.last_moved > transfer.silence_limit || Abandonment::has_come() ? 1 : 0;
}

// Otherwise the kernel would go on to send the rest of a write that has been given up.
int on_close(void* sockets, curl_socket_t socket) {
  static_cast<Sockets*>(sockets)->erase(socket);
  const linger discard{1, 0};
  if (unacknowledged_bytes(socket) > 0) ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  return ::close(socket);
}

int on_socket(void* sockets, curl_socket_t socket, curlsocktype /*purpose*/) {
  static_cast<Sockets*>(sockets)->insert(socket);
  return ::fcntl(socket, F_SETFD, FD_CLOEXEC) == 0 ? CURL_SOCKOPT_OK : CURL_SOCKOPT_ERROR;
}

void attach(CURL* curl, Transfer& transfer) {
  curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, on_header);
  curl_easy_setopt(curl, CURLOPT_HEADERDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, on_receive);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, on_progress);
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  if (transfer.body == nullptr) return;
  // A POST, sent under the name PUT. With CURLOPT_UPLOAD, libcurl 7.88 waits for "100 Continue" before even
  // the smallest body, and switching that off breaks its signature. This way it waits only above 1 MiB.
  curl_easy_setopt(curl, CURLOPT_POST, 1L);
  curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(total_size(*transfer.body)));
  curl_easy_setopt(curl, CURLOPT_READFUNCTION, on_send);
  curl_easy_setopt(curl, CURLOPT_READDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_SEEKFUNCTION, on_rewind);
  curl_easy_setopt(curl, CURLOPT_SEEKDATA, &transfer);
}

std::string header_of(CURL* curl, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(curl, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
}

// libcurl checks a body against its length or its chunks. With neither, or inside the headers, it takes a
// closed connection for the answer's end.
bool is_whole(const Transfer& transfer, long status) {
  curl_off_t length = -1;
  curl_easy_getinfo(transfer.curl, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
  const bool chunked = curl_strequal(header_of(transfer.curl, "Transfer-Encoding").c_str(), "chunked") != 0;
  return transfer.headers_ended && status >= 200 &&
         (status == 204 || chunked || length == std::ssize(transfer.received));
}

using HeaderList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

HeaderList headers_of(const S3Location& location, const S3Request& request) {
  // libcurl 7.88 signs this header's value as the body's hash, but does not add the header by itself.
  curl_slist* list = curl_slist_append(nullptr, "x-amz-content-sha256: UNSIGNED-PAYLOAD");
  if (!location.session_token.empty()) {
    list = curl_slist_append(list, ("x-amz-security-token: " + location.session_token).c_str());
  }
  if (request.body != nullptr) list = curl_slist_append(list, "Content-Type: application/octet-stream");
  for (const std::string& header : request.headers) list = curl_slist_append(list, header.c_str());
  return {list, curl_slist_free_all};
}

}  // namespace

std::string percent_encode(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

// The first curl_easy_init() sets libcurl up, which is thread-safe since 7.84.
S3Connection::S3Connection(const S3Location& location) : location_(location) {
  const ForkDelay delay = use_openssl();
  curl_.reset(curl_easy_init());
  driver_.reset(curl_multi_init());
  curl_multi_setopt(driver_.get(), CURLMOPT_MAXCONNECTS, static_cast<long>(location_.endpoints.size()));
}

S3Connection::~S3Connection() {
  const ForkDelay delay = use_openssl();
  curl_.reset();
  driver_.reset();
}

// As curl_easy_perform(), but a fork may come while it waits for the server.
CURLcode S3Connection::perform() {
  CURLM* driver = driver_.get();
  CURLMcode state = curl_multi_add_handle(driver, curl_.get());
  for (;; state = curl_multi_poll(driver, nullptr, 0, kProgressPeriodMs, nullptr)) {
    const ForkDelay delay = use_openssl();
    int left = 0;
    if (state == CURLM_OK && curl_multi_perform(driver, &left) == CURLM_OK && left > 0) continue;
    const CURLMsg* end = curl_multi_info_read(driver, &left);
    const CURLcode code = end == nullptr ? CURLE_FAILED_INIT : end->data.result;
    curl_multi_remove_handle(driver, curl_.get());
    return code;
  }
}

void S3Connection::configure() {
  CURL* curl = curl_.get();
  const long silence_ms = location_.silence_limit.count();
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_QUICK_EXIT, 1L);  // A timeout does not wait for a stuck name lookup.
  curl_easy_setopt(curl, CURLOPT_SOCKOPTFUNCTION, on_socket);
  curl_easy_setopt(curl, CURLOPT_SOCKOPTDATA, &sockets_);
  curl_easy_setopt(curl, CURLOPT_CLOSESOCKETFUNCTION, on_close);
  curl_easy_setopt(curl, CURLOPT_CLOSESOCKETDATA, &sockets_);
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT_MS, std::min(silence_ms, kMaxConnectTime.count()));
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, kSilencesPerRequest * silence_ms);
  curl_easy_setopt(curl, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(curl, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  if (!location_.ca_bundle.empty()) curl_easy_setopt(curl, CURLOPT_CAINFO, location_.ca_bundle.c_str());
  if (location_.access_key.empty()) return;
  curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", location_.region).c_str());
  curl_easy_setopt(curl, CURLOPT_USERNAME, location_.access_key.c_str());
  curl_easy_setopt(curl, CURLOPT_PASSWORD, location_.secret_key.c_str());
}

Result<S3Response> S3Connection::exchange(const std::string& endpoint, const S3Request& request) {
  CURL* curl = curl_.get();
  if (curl == nullptr || !driver_) return fail(Code::kUnavailable, "libcurl could not start");
  Transfer transfer{
      .curl = curl, .body = request.body, .silence_limit = location_.silence_limit, .sockets = &sockets_};
  const HeaderList headers = headers_of(location_, request);
  std::array<char, CURL_ERROR_SIZE> detail{};
  configure();
  attach(curl, transfer);
  curl_easy_setopt(
      curl, CURLOPT_URL,
      fmt::format("{}/{}{}", endpoint, percent_encode(location_.bucket), request.target).c_str());
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, detail.data());
  const CURLcode code = perform();
  S3Response response{.etag = header_of(curl, "ETag"),
                      .content_range = header_of(curl, "Content-Range"),
                      .crc32 = header_of(curl, "x-amz-checksum-crc32"),
                      .date = header_of(curl, "Date"),
                      .last_modified = header_of(curl, "Last-Modified")};
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
  const bool whole = is_whole(transfer, response.status);
  curl_easy_reset(curl);  // Forgets the pointers into this frame, and keeps the connections.

  if (code == CURLE_OK) {
    if (!whole) return fail(Code::kUnavailable, "the answer of {} is cut short, or has no length", endpoint);
    response.body = Buffer(std::move(transfer.received));
    return response;
  }
  if (code == CURLE_ABORTED_BY_CALLBACK || code == CURLE_OPERATION_TIMEDOUT) {
    return fail(Code::kTimeout, "{} did not answer in time", endpoint);
  }
  return fail(Code::kUnavailable, "{}: {}", endpoint,
              detail[0] != 0 ? detail.data() : curl_easy_strerror(code));
}

}  // namespace tp
