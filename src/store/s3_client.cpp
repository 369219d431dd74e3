#include "store/s3_client.hpp"

#include <pugixml.hpp>
#include <thread>

namespace tp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxRounds = 5;  // A round has as many attempts as there are gateways.
constexpr int kSilencesPerCall = 3;
constexpr int kFirstBackOffMs = 100;
constexpr size_t kMaxIdleConnections = 64;

std::string error_part(const S3Response& response, const char* part) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return document.child("Error").child_value(part);
}

// 409 is the answer to a create that raced with another write. MinIO denies a write, however well signed, if
// it raced with the removal of its folder's last file.
bool lost_a_race(const S3Request& request, const S3Response& response, bool is_signed) {
  return response.status == 409 ||
         (response.status == 403 && is_signed && request.body && error_code_of(response) == "AccessDenied");
}

// 501 means a feature that the server lacks.
bool is_passing_failure(const S3Response& response) {
  const long status = response.status;
  return status == 408 || status == 429 || (status >= 500 && status != 501) ||
         (status == 400 && error_code_of(response) == "RequestTimeout");
}

}  // namespace

std::string error_code_of(const S3Response& response) { return error_part(response, "Code"); }

std::string describe(const S3Response& response) {
  const std::string code = error_code_of(response);
  if (code.empty()) return fmt::format("HTTP {}", response.status);
  return fmt::format("HTTP {} {:.64}: {:.200}", response.status, code, error_part(response, "Message"));
}

S3Client::S3Client(S3Location location)
    : location_(std::move(location)), gateways_(location_.endpoints.size(), random_()) {}

Result<S3Response> S3Client::send(const S3Request& request) {
  const size_t gateways = location_.endpoints.size();
  const auto deadline = Clock::now() + kSilencesPerCall * location_.silence_limit;
  for (size_t attempts = 1;; ++attempts) {
    auto response = attempt(request);
    if (response || attempts == kMaxRounds * gateways) return response;
    if (attempts < gateways) continue;  // Every gateway gets its chance, however long the others took.
    if (Clock::now() >= deadline) return response;
    if (attempts % gateways == 0) back_off(attempts / gateways);
  }
}

Result<S3Response> S3Client::attempt(const S3Request& request) {
  std::unique_lock lock(mutex_);
  const size_t gateway = gateways_.choose(Clock::now());
  std::unique_ptr<S3Connection> connection = take_connection();
  lock.unlock();

  const std::string& endpoint = location_.endpoints[gateway];
  auto response = connection->exchange(endpoint, request);
  const bool healthy = response && !is_passing_failure(*response);

  lock.lock();
  gateways_.report(gateway, healthy, Clock::now());
  if (idle_.size() < kMaxIdleConnections) idle_.push_back(std::move(connection));
  lock.unlock();
  if (response && (!healthy || lost_a_race(request, *response, !location_.access_key.empty()))) {
    return fail(Code::kUnavailable, "{} answered {}", endpoint, describe(*response));
  }
  return response;
}

std::unique_ptr<S3Connection> S3Client::take_connection() {
  if (const pid_t process = ::getpid(); std::exchange(process_, process) != process) {
    // After a fork these are the parent's. Even closing one would write to its socket.
    for (auto& inherited : idle_) std::ignore = inherited.release();
    idle_.clear();
  }
  if (idle_.empty()) return std::make_unique<S3Connection>(location_);
  std::unique_ptr<S3Connection> connection = std::move(idle_.back());
  idle_.pop_back();
  return connection;
}

void S3Client::back_off(size_t round) {
  const int most_ms = kFirstBackOffMs << (round - 1);
  std::unique_lock lock(mutex_);
  const std::chrono::milliseconds pause(std::uniform_int_distribution(most_ms / 2, most_ms)(random_));
  lock.unlock();
  std::this_thread::sleep_for(pause);
}

}  // namespace tp
