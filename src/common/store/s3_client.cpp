#include "common/store/s3_client.hpp"

#include <pugixml.hpp>
#include <thread>

#include "common/store/abandonment.hpp"
#include "common/store/keys.hpp"
#include "common/store/s3_idle.hpp"

namespace tp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxRounds = 5;  // A round has as many attempts as there are gateways.
constexpr int kSilencesPerCall = 3;
constexpr int kFirstBackOffMs = 100;
constexpr size_t kMaxDoublings = 5;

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

bool was_damaged_on_its_way(const S3Response& response) {
  const std::string code = error_code_of(response);
  return code == "BadDigest" || code == "XAmzContentChecksumMismatch";
}

// MinIO and Ceph answer 507 when their disks are full, and each has a code of its own for a quota. MinIO
// reports a disk that fills under a write as an internal error.
bool has_no_space(const S3Response& response) {
  return response.status == 507 || error_code_of(response).ends_with("QuotaExceeded") ||
         (response.status == 500 && error_part(response, "Message").ends_with("no space left on device)"));
}

bool is_throttling(const S3Response& response) {
  return response.status == 429 || (response.status == 503 && error_code_of(response) == "SlowDown");
}

// 501 means a feature that the server lacks. A success counts here if it does not confirm what was asked.
bool is_passing_failure(const S3Response& response) {
  const long status = response.status;
  if (has_no_space(response)) return false;
  return status < 300 || status == 408 || status == 429 || (status >= 500 && status != 501) ||
         (status == 400 && error_code_of(response) == "RequestTimeout") || was_damaged_on_its_way(response);
}

// "HTTP 403 AccessDenied: ...".
std::string describe(const S3Response& response, bool is_signed) {
  std::string text = fmt::format("HTTP {}", response.status);
  if (const std::string code = error_code_of(response); !code.empty()) {
    text += fmt::format(" {:.64}: {:.200}", code, error_part(response, "Message"));
  } else if (response.status < 300) {
    text += ", but with no ETag, another range or a body that is not a valid listing";
  }
  if (response.status == 403 && !is_signed)
    text += " (AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are not set)";
  return text;
}

}  // namespace

std::string error_code_of(const S3Response& response) { return error_part(response, "Code"); }

bool is_no_such_key(const S3Response& response) {
  return response.status == 404 && error_code_of(response) == "NoSuchKey";
}

bool is_removed(const S3Response& response) {
  return response.status == 204 || (response.status == 200 && response.body.empty()) ||
         is_no_such_key(response);
}

std::string S3Client::target_of(const std::string& key) const {
  const std::string object = location_.prefix + key;
  std::string target;
  for (const std::string_view part : split(object, '/')) target += '/' + percent_encode(part);
  return target;
}

S3Client::S3Client(S3Location location)
    : location_(std::move(location)), gateways_(location_.endpoints.size(), random_()) {}

// A refusal may be the bucket's or one gateway's. It counts against a gateway only once another has done
// better.
Result<S3Response> S3Client::send(const S3Request& request,
                                  const std::function<bool(const S3Response&)>& settles) {
  const bool is_signed = !location_.access_key.empty();
  const auto began = Clock::now();
  auto deadline = began + kSilencesPerCall * location_.silence_limit;
  size_t last_round = kMaxRounds;
  std::set<size_t> refusing;
  std::optional<Error> refusal;
  Error failure;
  for (size_t round = 1;; ++round) {
    std::set<size_t> tried;
    bool throttled = false;
    bool raced = false;
    while (const std::optional<size_t> gateway = choose(tried)) {
      tried.insert(*gateway);
      Result<S3Response> response = exchange(*gateway, request);
      if (response && settles(*response)) {
        for (const size_t other : refusing) report(other, false);
        report(*gateway, true);
        return response;
      }
      if (Abandonment::has_come()) {
        if (Abandonment::why() == Abandonment::Why::kTooSlow) report(*gateway, false);
        return fail(Code::kUnavailable, "another write has taken its place");
      }
      failure = response ? Error{has_no_space(*response) ? Code::kNoSpace : Code::kUnavailable,
                                 fmt::format("{} answered {}", location_.endpoints[*gateway],
                                             describe(*response, is_signed))}
                         : response.error();
      throttled |= response && is_throttling(*response);
      raced |= response && lost_a_race(request, *response, is_signed);
      if (!response || is_passing_failure(*response)) {
        report(*gateway, false);
      } else {
        refusing.insert(*gateway);
        if (!lost_a_race(request, *response, is_signed)) refusal = failure;
      }
      // In the first round every gateway gets its chance, however long the others took.
      if (round > 1 && Clock::now() >= deadline) break;
    }
    if (throttled && Clock::now() - began < location_.throttling_limit) {  // The round does not count.
      ++last_round;
      deadline = Clock::now() + kSilencesPerCall * location_.silence_limit;
    }
    const bool is_upload = request.body != nullptr && !request.body->empty();
    if (is_upload && Abandonment::has_another_way() && !raced) last_round = round;
    if (refusal || round == last_round || Clock::now() >= deadline) return fail(refusal.value_or(failure));
    back_off(round);
  }
}

std::optional<size_t> S3Client::choose(const std::set<size_t>& tried) {
  const std::lock_guard lock(mutex_);
  return gateways_.choose(Clock::now(), tried);
}

void S3Client::report(size_t gateway, bool answered) {
  const std::lock_guard lock(mutex_);
  gateways_.report(gateway, answered, Clock::now());
}

Result<S3Response> S3Client::exchange(size_t gateway, const S3Request& request) {
  std::unique_ptr<S3Connection> connection = take_idle_connection(location_);
  if (!connection) connection = std::make_unique<S3Connection>(location_);
  auto response = connection->exchange(location_.endpoints[gateway], request);
  keep_idle_connection(location_, std::move(connection));
  return response;
}

S3Client::~S3Client() {
  while (take_idle_connection(location_)) {
  }
}

void S3Client::back_off(size_t round) {
  const int most_ms = kFirstBackOffMs << std::min(round - 1, kMaxDoublings);
  std::unique_lock lock(mutex_);
  const std::chrono::milliseconds pause(std::uniform_int_distribution(most_ms / 2, most_ms)(random_));
  lock.unlock();
  std::this_thread::sleep_for(pause);
}

}  // namespace tp
