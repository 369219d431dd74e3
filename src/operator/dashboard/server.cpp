#include "operator/dashboard/server.hpp"

#include <httplib.h>

#include <future>

#include "operator/dashboard/results_api.hpp"

namespace tp::dashboard {
namespace {

using httplib::Request;
using httplib::Response;
using Handled = httplib::Server::HandlerResponse;

constexpr size_t kThreads = 32;
constexpr int kStoreReadsAtOnce = 16;  // A store that hangs must leave threads for the rest.
// With the charset, the library does not compress it. Its Brotli setting is far too slow for live data.
constexpr const char* kJson = "application/json; charset=utf-8";

const std::map<std::string, std::string>& page_files() {
  static const std::map<std::string, std::string> files{
#include "page_files.inc"
  };
  return files;
}

const char* type_of(std::string_view file) {
  if (file.ends_with(".html")) return "text/html; charset=utf-8";
  if (file.ends_with(".svg")) return "image/svg+xml";
  return file.ends_with(".css") ? "text/css; charset=utf-8" : "text/javascript; charset=utf-8";
}

httplib::Headers safety_headers() {
  return {
      {"Content-Security-Policy",
       "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' blob:; "
       "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"},
      {"X-Content-Type-Options", "nosniff"},
      {"Referrer-Policy", "no-referrer"},
      {"Cache-Control", "no-store"}};
}

void refuse(Response& response, int status, const std::string& why) {
  response.status = status;
  response.set_content(why + '\n', "text/plain; charset=utf-8");
}

int status_for(const Error& error) {
  if (error.code == Code::kNotFound) return 404;
  return error.code == Code::kInvalid ? 400 : 503;
}

}  // namespace

class Server::Routes {
 public:
  Routes(Guard guard, Sources sources) : guard_(std::move(guard)), sources_(std::move(sources)) {
    http_.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    // The library's default, SO_REUSEPORT, would let two servers share the port.
    http_.set_socket_options([](int socket) {
      const int on = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    http_.set_keep_alive_max_count(1);  // An idle connection would hold a thread.
    http_.set_default_headers(safety_headers());
    // Before routing, so that no request's body is ever read.
    http_.set_pre_routing_handler([this](const Request& request, Response& response) {
      const_cast<Request&>(request).ranges.clear();  // Or the library would copy the answer for each.
      answer(request, response);
      return Handled::Handled;
    });
  }

  ~Routes() {
    if (!listener_.valid()) return;
    do {
      http_.stop();  // It does nothing until the listener has begun.
    } while (listener_.wait_for(std::chrono::milliseconds(20)) != std::future_status::ready);
  }

  Result<int> start(const std::string& host, int port) {
    const int bound = port == 0 ? http_.bind_to_any_port(host) : (http_.bind_to_port(host, port) ? port : -1);
    if (bound < 0) {
      return fail(Code::kUnavailable,
                  "cannot listen on {}, port {}: the port is in use, or the address is not this machine's",
                  host, port);
    }
    listener_ = std::async(std::launch::async, [this] { http_.listen_after_bind(); });
    return bound;
  }

 private:
  void answer(const Request& request, Response& response) {
    if (!guard_.accepts_host(request.get_header_value("Host")))
      return refuse(response, 403, "This host name is not allowed: see --allow-host.");
    if (request.method != "GET" && request.method != "HEAD") {
      response.set_header("Allow", "GET, HEAD");
      return refuse(response, 405, "The dashboard is read-only.");
    }
    const std::string& path = request.path;
    const auto file = page_files().find(path.size() <= 1 ? "index.html" : path.substr(1));
    if (file != page_files().end()) return response.set_content(file->second, type_of(file->first));
    if (!guard_.accepts_authorization(request.get_header_value("Authorization"))) {
      response.set_header("WWW-Authenticate", "Bearer");
      return refuse(response, 401, "This needs the dashboard's key.");
    }
    if (path == "/api/pool") return response.set_content(sources_.pool_json(), kJson);
    if (path == "/api/usage") return response.set_content(sources_.usage_json(), kJson);
    if (path == "/metrics")
      return response.set_content(sources_.metrics_text(), "text/plain; version=0.0.4; charset=utf-8");
    if (path == "/api/run") return read_store(run_json, kJson, request, response);
    if (path == "/api/step") return read_store(step_json, kJson, request, response);
    if (path == "/api/picture") return read_store(picture_png, "image/png", request, response);
    refuse(response, 404, "There is no such page.");
  }

  void read_store(decltype(run_json) read, const char* type, const Request& request, Response& response) {
    const auto leave = [](std::atomic<int>* count) { --*count; };
    const std::unique_ptr<std::atomic<int>, decltype(leave)> place(&store_reads_, leave);
    if (++*place > kStoreReadsAtOnce) return refuse(response, 503, "The store is slow to answer.");
    const Result<std::string> body =
        sources_.results().and_then([&](const Reader& reader) { return read(reader, request.params); });
    if (!body) return refuse(response, status_for(body.error()), body.error().message);
    response.set_content(*body, type);
  }

  Guard guard_;
  Sources sources_;
  std::atomic<int> store_reads_ = 0;
  httplib::Server http_;
  std::future<void> listener_;
};

Server::Server(Guard guard, Sources sources)
    : routes_(std::make_unique<Routes>(std::move(guard), std::move(sources))) {}
Server::~Server() = default;

Result<int> Server::start(const std::string& host, int port) { return routes_->start(host, port); }

}  // namespace tp::dashboard
