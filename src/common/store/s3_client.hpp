// Sends S3 requests with bounded retries, failing over between a bucket's gateways.
#pragma once

#include <functional>
#include <mutex>
#include <random>

#include "common/base/fork_lock.hpp"
#include "common/store/gateways.hpp"
#include "common/store/s3_connection.hpp"

namespace tp {

// The S3 error code in a response, such as "NoSuchKey", or "".
std::string error_code_of(const S3Response& response);
// Only the server's own word counts: a missing bucket and a proxy's error page are 404 too.
bool is_no_such_key(const S3Response& response);
bool is_removed(const S3Response& response);
// A status alone confirms nothing: an error can follow a 200, and a front end can answer 200 by itself.
inline bool is_stored(const S3Response& response) {
  return response.status == 200 && !response.etag.empty() && error_code_of(response).empty();
}

// Thread-safe. Every request must be safe to repeat.
class S3Client {
 public:
  explicit S3Client(S3Location location);
  ~S3Client();
  S3Client(const S3Client&) = delete;
  S3Client& operator=(const S3Client&) = delete;

  [[nodiscard]] const S3Location& location() const { return location_; }
  [[nodiscard]] std::string target_of(const std::string& key) const;
  // The first response that `settles` the request. Any other is a failure, but never a permanent one: an
  // operator can mend a bucket or a policy, and a helper must keep its data till then.
  Result<S3Response> send(const S3Request& request, const std::function<bool(const S3Response&)>& settles);

 private:
  std::optional<size_t> choose(const std::set<size_t>& tried);
  void report(size_t gateway, bool answered);
  Result<S3Response> exchange(size_t gateway, const S3Request& request);
  void back_off(size_t round);

  const S3Location location_;
  std::mutex& mutex_ = fork_lock();
  std::minstd_rand random_{std::random_device()()};
  Gateways gateways_;
};

}  // namespace tp
