// One signed S3 request over kept-alive connections, with no retry.
#pragma once

#include <curl/curl.h>

#include <set>

#include "common/base/buffer.hpp"
#include "common/store/s3_location.hpp"

namespace tp {

struct S3Request {
  std::string method = "GET";
  // What follows the bucket in the URL. libcurl 7.88 signs it as it stands, so it must be in canonical form:
  // percent_encode() each part, sort the query by name, and give each name an '='.
  std::string target;
  std::vector<std::string> headers;
  const Buffers* body = nullptr;  // Of a PUT.
};

struct S3Response {
  long status = 0;
  Buffer body;
  std::string etag;  // Empty if the header is absent, as are the next.
  std::string content_range;
  std::string crc32;
  std::string date;
  std::string last_modified;
};

std::string percent_encode(std::string_view text);

// For one thread at a time. Installs no signal handler and raises no SIGPIPE.
class S3Connection {
 public:
  // `location` must outlive the connection. No call may be made with fork_lock() held, not even these two.
  explicit S3Connection(const S3Location& location);
  ~S3Connection();
  S3Connection(const S3Connection&) = delete;
  S3Connection& operator=(const S3Connection&) = delete;

  // Any HTTP status is a response. kTimeout or kUnavailable if there is none, or it is not provably whole.
  Result<S3Response> exchange(const std::string& endpoint, const S3Request& request);

 private:
  void configure();
  CURLcode perform();

  const S3Location& location_;
  std::set<curl_socket_t> sockets_;  // That libcurl has open.
  std::unique_ptr<CURL, void (*)(CURL*)> curl_{nullptr, curl_easy_cleanup};
  std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> driver_{nullptr, curl_multi_cleanup};  // Has the sockets.
};

}  // namespace tp
