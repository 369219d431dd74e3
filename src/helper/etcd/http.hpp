// POST requests over libcurl, all on one thread.
#pragma once

#include <curl/curl.h>

#include <future>
#include <map>

#include "common/base/crew.hpp"
#include "common/env/courier.hpp"
#include "helper/etcd/etcd_kv.hpp"

namespace tp::etcd {

struct HttpReply {
  std::optional<Error> failure;  // kTimeout or kUnavailable, if no whole reply came.
  bool sent = false;             // If false, the server cannot have seen the request.
  long status = 0;
  std::string body;
};

struct HttpRequest {
  std::string url;
  std::string body;
  Duration timeout{};  // Zero: none.
  // Otherwise it is sent again, once, if a connection that was kept open turns out to be dead.
  bool at_most_once = false;
  Duration connect_timeout = 1s;
  // If set, it gets the body as it comes, whole lines at a time.
  std::function<void(std::string)> on_lines;
  std::function<void(HttpReply)> done;
  std::string authorization;
};

// Callbacks run on the loop. None follows its destruction.
class Http {
 public:
  using Id = uint64_t;

  Http(Loop& loop, EtcdConfig config);
  Http(const Http&) = delete;
  Http& operator=(const Http&) = delete;
  ~Http();

  Id start(HttpRequest request);
  // Callbacks that are already on their way still come.
  void cancel(Id request);
  // Blocks. It takes no callbacks.
  HttpReply perform(HttpRequest request);

 private:
  class Transfer;
  void add(Id id, HttpRequest request);
  void ask(std::function<void()> order);
  void serve();
  void finish_transfers();
  Duration expire_unsent();  // Returns how soon to call it again.
  void remove(Id request);

  const EtcdConfig config_;
  Courier courier_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  std::map<Id, std::unique_ptr<Transfer>> transfers_;  // These two are the thread's own.
  bool stopping_ = false;
  Id last_id_ = 0;
  std::promise<void> ended_;
  std::mutex mutex_;
  std::vector<std::function<void()>> orders_;
  Crew thread_{"tp-etcd", 1, Crew::Started()};
};

}  // namespace tp::etcd
