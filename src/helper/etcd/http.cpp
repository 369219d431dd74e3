#include "helper/etcd/http.hpp"

#include <algorithm>

namespace tp::etcd {
namespace {

constexpr long kMaxConnectionsToOneHost = 8;
constexpr size_t kMaxReplyBytes = size_t{256} << 20;
constexpr Duration kIdleWait = 60s;

CURLM* new_multi() {
  static const bool ready = curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
  CURLM* multi = ready ? curl_multi_init() : nullptr;
  invariant(multi != nullptr, "libcurl starts");
  curl_multi_setopt(multi, CURLMOPT_MAX_HOST_CONNECTIONS, kMaxConnectionsToOneHost);
  // With fewer kept, a busy helper would spend its time, and etcd's, on TLS handshakes.
  curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, kMaxConnectionsToOneHost);
  return multi;
}

}  // namespace

class Http::Transfer {
 public:
  Transfer(HttpRequest request, const EtcdConfig& config, const Courier& courier)
      : request_(std::move(request)), courier_(courier) {
    // A member that has lost its leader then refuses requests and ends watches, instead of going quiet.
    headers_.reset(curl_slist_append(nullptr, "Grpc-Metadata-hasleader: true"));
    invariant(easy_ && headers_, "libcurl has memory for a request");
    curl_slist_append(headers_.get(), "Content-Type: application/json");
    curl_slist_append(headers_.get(), "Expect:");
    if (!request_.authorization.empty())
      curl_slist_append(headers_.get(), ("Authorization: " + request_.authorization).c_str());
    set(CURLOPT_HTTPHEADER, headers_.get());
    set(CURLOPT_URL, request_.url.c_str());
    set(CURLOPT_PROTOCOLS_STR, "http,https");
    set(CURLOPT_PROXY, "");
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_POSTFIELDS, request_.body.c_str());
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_QUICK_EXIT, 1L);  // A timeout does not wait for a stuck name lookup.
    set(CURLOPT_TCP_KEEPALIVE, 1L);
    set(CURLOPT_CONNECTTIMEOUT_MS, long{to_ms(request_.connect_timeout)});
    set(CURLOPT_TIMEOUT_MS, long{to_ms(request_.timeout)});
    set(CURLOPT_ERRORBUFFER, message_.data());
    set(CURLOPT_PREREQFUNCTION, &Transfer::about_to_send);
    set(CURLOPT_PREREQDATA, this);
    set(CURLOPT_WRITEFUNCTION, &Transfer::received);
    set(CURLOPT_WRITEDATA, this);
    if (!config.ca_file.empty()) {
      set(CURLOPT_CAINFO, config.ca_file.c_str());
      set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // Trust that authority alone.
    }
    if (!config.cert_file.empty()) set(CURLOPT_SSLCERT, config.cert_file.c_str());
    if (!config.key_file.empty()) set(CURLOPT_SSLKEY, config.key_file.c_str());
  }

  [[nodiscard]] CURL* easy() const { return easy_.get(); }
  [[nodiscard]] const HttpRequest& request() const { return request_; }
  // Until its timeout, if it has one and is not sent yet.
  [[nodiscard]] Duration time_to_send() const {
    if (reply_.sent || request_.timeout == 0s) return Duration::max();
    return request_.timeout - (std::chrono::steady_clock::now() - began_);
  }

  HttpReply finish(CURLcode code) {
    curl_easy_getinfo(easy(), CURLINFO_RESPONSE_CODE, &reply_.status);
    if (code == CURLE_ABORTED_BY_CALLBACK) {
      reply_.failure = {Code::kUnavailable, "the connection broke after the request was sent"};
    } else if (code == CURLE_OPERATION_TIMEDOUT && !reply_.sent) {
      // libcurl says "Failed to resolve host", even of a number, when time runs out before it has begun.
      reply_.failure = {Code::kTimeout, "no connection was made in time"};
    } else if (code != CURLE_OK) {
      reply_.failure = {code == CURLE_OPERATION_TIMEDOUT ? Code::kTimeout : Code::kUnavailable,
                        message_[0] != '\0' ? message_.data() : curl_easy_strerror(code)};
    }
    return std::move(reply_);
  }

 private:
  template <class T>
  void set(CURLoption option, T value) {
    curl_easy_setopt(easy(), option, value);
  }

  static int about_to_send(void* transfer, char* /*to*/, char* /*from*/, int /*to_port*/, int /*from_port*/) {
    Transfer& self = *static_cast<Transfer*>(transfer);
    const bool again = std::exchange(self.reply_.sent, true);
    return again && self.request_.at_most_once ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  }

  static size_t received(char* data, size_t /*one*/, size_t size, void* transfer) {
    Transfer& self = *static_cast<Transfer*>(transfer);
    std::string& body = self.reply_.body;
    if (body.size() + size > kMaxReplyBytes) return 0;
    const std::string_view bytes(data, size);
    const size_t lines = self.request_.on_lines ? bytes.rfind('\n') + 1 : 0;
    if (lines > 0) {
      body += bytes.substr(0, lines);
      self.courier_.deliver([on_lines = self.request_.on_lines, text = std::exchange(body, {})]() mutable {
        on_lines(std::move(text));
      });
    }
    body += bytes.substr(lines);
    return size;
  }

  HttpRequest request_;
  const Courier& courier_;
  const Instant began_ = std::chrono::steady_clock::now();
  HttpReply reply_;
  std::array<char, CURL_ERROR_SIZE> message_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{curl_easy_init(), curl_easy_cleanup};
};

Http::Http(Loop& loop, EtcdConfig config)
    : config_(std::move(config)), courier_(loop), multi_(new_multi(), curl_multi_cleanup) {
  thread_.add([this] { serve(); });
}

Http::~Http() {
  ask([this] { stopping_ = true; });
  ended_.get_future().wait();
}

Http::Id Http::start(HttpRequest request) {
  const Id id = ++last_id_;
  request.done = [this, done = std::move(request.done)](HttpReply reply) {
    courier_.deliver([done, reply = std::move(reply)]() mutable { done(std::move(reply)); });
  };
  add(id, std::move(request));
  return id;
}

HttpReply Http::perform(HttpRequest request) {
  const auto promise = std::make_shared<std::promise<HttpReply>>();
  request.done = [promise](HttpReply reply) { promise->set_value(std::move(reply)); };
  add(++last_id_, std::move(request));
  return promise->get_future().get();
}

void Http::add(Id id, HttpRequest request) {
  ask([this, id, request = std::move(request)]() mutable {
    auto& transfer = transfers_[id] = std::make_unique<Transfer>(std::move(request), config_, courier_);
    curl_multi_add_handle(multi_.get(), transfer->easy());
  });
}

void Http::cancel(Id request) {
  ask([this, request] { remove(request); });
}

void Http::ask(std::function<void()> order) {
  const std::lock_guard lock(mutex_);
  orders_.push_back(std::move(order));
  curl_multi_wakeup(multi_.get());
}

void Http::serve() {
  while (true) {
    std::unique_lock lock(mutex_);
    const std::vector<std::function<void()>> orders = std::exchange(orders_, {});
    lock.unlock();
    for (const auto& order : orders) order();
    if (stopping_) break;
    int running = 0;
    curl_multi_perform(multi_.get(), &running);
    finish_transfers();
    const Duration wait = expire_unsent();
    curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(to_ms(wait)) + 1, nullptr);
  }
  while (!transfers_.empty()) remove(transfers_.begin()->first);
  // Closing a TLS connection writes to it, and only this thread is safe from SIGPIPE.
  const std::lock_guard lock(mutex_);
  multi_.reset();
  ended_.set_value();
}

void Http::finish_transfers() {
  int left = 0;
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &left)) {
    const auto& [id, transfer] = *std::ranges::find(transfers_, message->easy_handle,
                                                    [](const auto& entry) { return entry.second->easy(); });
    transfer->request().done(transfer->finish(message->data.result));
    remove(id);
  }
}

// libcurl 7.88 does not time a request out while it waits for one of the host's connections.
Duration Http::expire_unsent() {
  Duration next = kIdleWait;
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    const auto& [id, transfer] = *entry++;
    const Duration left = transfer->time_to_send();
    next = std::clamp<Duration>(left, 0s, next);
    if (left > 0s) continue;
    transfer->request().done(transfer->finish(CURLE_OPERATION_TIMEDOUT));
    remove(id);
  }
  return next;
}

void Http::remove(Id request) {
  if (const auto node = transfers_.extract(request))
    curl_multi_remove_handle(multi_.get(), node.mapped()->easy());
}

}  // namespace tp::etcd
