#include "helper/etcd/gateway.hpp"

#include <spdlog/spdlog.h>

namespace tp::etcd {
namespace {

constexpr Duration kShortestAttempt = 100ms;
constexpr Duration kShortPatience = 1s;
constexpr Duration kPatienceWithNoAlternative = 4s;
constexpr Duration kLongestPatience = 8s;
constexpr Duration kPatienceForToken = 4s;
constexpr Duration kRememberTimeouts = 15s;

}  // namespace

Gateway::Gateway(Loop& loop, const EtcdConfig& config)
    : loop_(loop),
      endpoints_(config.endpoints),
      messages_(config.prefix),
      http_(loop, config),
      epoch_(static_cast<uint32_t>(loop.random())),
      login_(loop, config,
             [this](Request login) { return send(std::move(login), loop_.now() + 2 * patience(), ""); }) {
  if (endpoints_.empty()) endpoints_.emplace_back();  // Every call then fails, and says so.
  for (std::string& url : endpoints_) {
    while (url.ends_with('/')) url.pop_back();
  }
}

HttpRequest Gateway::addressed(const Request& request, Duration timeout, std::string token) const {
  return {.url = endpoint().empty() ? "" : endpoint() + request.path,
          .body = request.body,
          .timeout = timeout,
          .at_most_once = request.at_most_once,
          .connect_timeout = patience() * 9 / 10,
          .authorization = std::move(token)};
}

Task<Result<Reply>> Gateway::call(Request request, Duration timeout) {
  const Instant deadline = loop_.now() + timeout;
  for (bool first = true;; first = false) {
    const Result<> ready = co_await login_.ready(deadline);
    Result<Reply> reply = ready.map([] { return Reply(); });
    if (ready) {
      const std::string token = login_.token();
      Task sending = send(request, deadline, token);
      reply = co_await sending;
      if (!reply && needs_new_token(reply.error()) && login_.drop(token) && first) continue;
    }
    if (!reply && reply.error().code == Code::kDenied &&
        std::exchange(refusal_, reply.error().message) != reply.error().message) {
      spdlog::warn("{}", refusal_);
    }
    co_return reply;
  }
}

Task<Result<Reply>> Gateway::send(Request request, Instant deadline, std::string token) {
  for (size_t attempt = 1;; ++attempt) {
    const uint64_t epoch = epoch_;
    const std::string url = endpoint();
    const Inbox<HttpReply> answer(loop_);
    HttpRequest post = addressed(request, std::max(deadline - loop_.now(), kShortestAttempt), token);
    post.done = answer.sink();
    http_.start(std::move(post));
    const HttpReply http = co_await answer;

    // Some releases of etcd hang up on a token that they do not know.
    if (http.failure && http.failure->code == Code::kUnavailable && http.sent) login_.drop(token);
    const bool is_unanswered = http.failure && http.failure->code == Code::kTimeout && http.sent;
    if (is_unanswered && !token.empty() && !std::exchange(checking_token_, true))
      scope_.spawn(check_token(token));
    Result<Reply> reply = http.failure ? fail(*http.failure) : messages_.parse(http.body);
    if (reply) {
      if (std::exchange(failing_, false)) spdlog::info("etcd at {} answers", url);
      newest_revision_ = std::max(newest_revision_, reply->revision);
      if (observer_) observer_(reply->revision);
      co_return reply;
    }
    const bool permanent = reply.error().permanent() || needs_no_token(reply.error());
    if (!permanent) blame(epoch, reply.error());
    if (permanent || (http.sent && request.at_most_once) || attempt >= endpoints_.size() ||
        loop_.now() + kShortestAttempt > deadline) {
      co_return fail(reply.error().code, "etcd at {}: {}", url, reply.error().message);
    }
  }
}

// etcd judges a token only once its log is as long as it was at the login. So after a restore it leaves calls
// with an older token unanswered. A timeout alone is no reason to log in again: that would swamp a slow etcd.
Task<> Gateway::check_token(std::string token) {
  const auto is_answer = [](const Result<Reply>& reply) {
    return reply || reply.error().code == Code::kDenied;
  };
  const std::string url = endpoint();
  const Request read = messages_.get("token");
  Task without_token = send_to(url, read, patience(), "");
  const Result<Reply> plain = co_await without_token;
  if (is_answer(plain)) {
    Task with_token = send_to(url, read, kPatienceForToken, token);
    const Result<Reply> signed_in = co_await with_token;
    if (!is_answer(signed_in)) login_.drop(token);
  }
  checking_token_ = false;
}

Task<Result<Reply>> Gateway::call_at(std::string url, Request request, Duration timeout) {
  return send_to(std::move(url), std::move(request), timeout, login_.token());
}

Task<Result<Reply>> Gateway::send_to(std::string url, Request request, Duration timeout, std::string token) {
  const Inbox<HttpReply> answer(loop_);
  HttpRequest post = addressed(request, timeout, std::move(token));
  post.url = url + request.path;
  post.done = answer.sink();
  http_.start(std::move(post));
  const HttpReply http = co_await answer;
  co_return http.failure ? fail(*http.failure) : messages_.parse(http.body);
}

Duration Gateway::patience() const {
  if (loop_.now() < wary_until_) return wary_patience_;
  return endpoints_.size() == 1 ? kPatienceWithNoAlternative : kShortPatience;
}

void Gateway::call_and_wait(const Request& request, Duration timeout) {
  const Instant deadline = loop_.now() + timeout;
  for (size_t attempt = 0; attempt < endpoints_.size() && loop_.now() < deadline; ++attempt, ++epoch_) {
    const Duration left = std::max<Duration>(deadline - loop_.now(), 1ms);
    if (!http_.perform(addressed(request, left, login_.token())).failure) return;
  }
}

Http::Id Gateway::stream(const Request& request, const std::function<void(Result<Reply>)>& on_reply) {
  HttpRequest post = addressed(request, 0s, login_.token());
  const auto take = [this, on_reply, token = post.authorization](std::string_view line) {
    Result<Reply> reply = messages_.parse(line);
    if (!reply && needs_new_token(reply.error())) login_.drop(token);
    on_reply(std::move(reply));
  };
  post.on_lines = [take](const std::string& text) {
    for (size_t start = 0; start < text.size();) {
      const size_t end = text.find('\n', start);
      take(std::string_view(text).substr(start, end - start));
      start = end + 1;
    }
  };
  post.done = [take, on_reply](const HttpReply& http) {
    if (!http.failure && !http.body.empty()) take(http.body);
    on_reply(fail(http.failure.value_or(Error{Code::kUnavailable, "the watch was ended"})));
  };
  return http_.start(std::move(post));
}

void Gateway::blame(uint64_t epoch, const Error& why) {
  if (epoch != epoch_) return;
  if (why.code == Code::kTimeout) {
    wary_patience_ = std::min(2 * patience(), kLongestPatience);
    wary_until_ = loop_.now() + kRememberTimeouts;
  }
  if (!std::exchange(failing_, true)) spdlog::warn("etcd at {}: {}", endpoint(), why.message);
  ++epoch_;
}

}  // namespace tp::etcd
