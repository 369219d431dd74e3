#include "common/store/s3_store.hpp"

#include <atomic>
#include <optional>
#include <pugixml.hpp>

#include "common/store/contents_check.hpp"
#include "common/store/keys.hpp"
#include "common/store/s3_checksums.hpp"
#include "common/store/s3_client.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

constexpr size_t kLeastCrcBytes = size_t{64} << 10;  // Under it, MD5 costs less than the request does.

// A status alone confirms nothing: an error can follow a 200, and a front end can answer 200 by itself.
bool is_stored(const S3Response& response) {
  return response.status == 200 && !response.etag.empty() && error_code_of(response).empty();
}

bool refuses_a_header(const S3Response& response) {
  return response.status == 501 || (response.status == 400 && error_code_of(response).starts_with("Invalid"));
}

// Only the server's own word counts: a missing bucket and a proxy's error page are 404 too.
bool is_no_such_key(const S3Response& response) {
  return response.status == 404 && error_code_of(response) == "NoSuchKey";
}

bool is_removed(const S3Response& response) {
  return response.status == 204 || (response.status == 200 && response.body.empty()) ||
         is_no_such_key(response);
}

// Of the last byte to ask for. No range is empty.
uint64_t last_of(uint64_t offset, uint64_t size) {
  return size > INT64_MAX - offset ? INT64_MAX : offset + std::max<uint64_t>(size, 1) - 1;
}

std::string range_header(uint64_t offset, uint64_t last) {
  return fmt::format("Range: bytes={}-{}", offset, last == INT64_MAX ? "" : std::to_string(last));
}

// True if the body is the bytes from `offset` to `last`, or to the object's end if that comes first.
bool is_range(const S3Response& response, uint64_t offset, uint64_t last) {
  const uint64_t end = offset + response.body.size();
  const std::string range = fmt::format("bytes {}-{}/", offset, end - 1);
  return end == last + 1 ? response.content_range.starts_with(range)
                         : response.content_range == range + std::to_string(end);
}

bool settles_read(const S3Response& response, uint64_t offset, uint64_t last) {
  if (response.status == 416) return error_code_of(response) == "InvalidRange";
  if (response.status == 206) return is_range(response, offset, last);
  return response.status == 200 ? !response.etag.empty() : is_no_such_key(response);
}

Buffer part_of(const Buffer& bytes, uint64_t offset, uint64_t size) {
  const size_t start = std::min(offset, bytes.size());
  return bytes.slice(start, std::min(size, bytes.size() - start));
}

struct Page {
  std::vector<StoreEntry> entries;
  std::string next_token;  // Empty on the last page.
};

// Nothing if the body is no listing.
std::optional<Page> read_page(const Buffer& body, const std::string& prefix) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return std::nullopt;
  const pugi::xml_node listing = document.child("ListBucketResult");
  Page page;
  const auto add = [&](std::string_view key, uint64_t size, bool is_folder) {
    if (is_folder && key.ends_with('/')) key.remove_suffix(1);
    // Some tools mark a folder with an object named like the prefix itself.
    if (key.size() <= prefix.size() || !key.starts_with(prefix)) return;
    page.entries.push_back({std::string(key.substr(prefix.size())), size, is_folder});
  };
  for (const pugi::xml_node& file : listing.children("Contents")) {
    if (file.child("Key").empty() || file.child("Size").empty()) return std::nullopt;
    add(file.child_value("Key"), file.child("Size").text().as_ullong(), false);
  }
  for (const pugi::xml_node& folder : listing.children("CommonPrefixes"))
    add(folder.child_value("Prefix"), 0, true);
  const bool has_more = listing.child("IsTruncated").text().as_bool();
  if (has_more) page.next_token = listing.child_value("NextContinuationToken");
  if (listing.empty() || (has_more && page.next_token.empty())) return std::nullopt;
  return page;
}

class S3Store final : public Store {
 public:
  explicit S3Store(S3Location location) : client_(std::move(location)) {}

  // A server that has verified a CRC repeats it in its answer. Until one has, MD5 goes with it.
  Result<> put(const std::string& key, const Buffers& contents) override {
    if (const Crc known = crc_; known != Crc::kUnsupported && total_size(contents) >= kLeastCrcBytes) {
      const std::string crc = crc32_text(contents);
      const S3Request request{
          .method = "PUT", .headers = {"x-amz-checksum-crc32: " + crc}, .body = &contents};
      const auto settles = [](const S3Response& answer) {
        return is_stored(answer) || refuses_a_header(answer);
      };
      const Result<S3Response> response = known == Crc::kVerified
                                              ? send("write", key, request, settles)
                                              : send_with_md5("write", key, request, settles);
      if (!response) return fail(response.error());
      const bool is_verified = is_stored(*response) && response->crc32 == crc;
      if (!is_verified || known == Crc::kUntried) crc_ = is_verified ? Crc::kVerified : Crc::kUnsupported;
      if (is_verified || (is_stored(*response) && known == Crc::kUntried)) return {};
    }
    return send_with_md5("write", key, {.method = "PUT", .body = &contents}, is_stored)
        .map([](const S3Response&) {});
  }

  // Always with MD5: a file that has been created unchecked cannot be written again.
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    const auto settles = [](const S3Response& response) {
      return response.status == 412 || is_stored(response);
    };
    return send_with_md5("create", key, {.method = "PUT", .headers = {"If-None-Match: *"}, .body = &contents},
                         settles)
        .map(is_stored);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    offset = std::min<uint64_t>(offset, INT64_MAX - 1);
    const uint64_t last = last_of(offset, size);
    const bool is_ranged = offset != 0 || last != INT64_MAX;
    S3Request request;
    if (is_ranged) request.headers.push_back(range_header(offset, last));
    const auto response = send("read", key, std::move(request), [&](const S3Response& answer) {
      return (is_ranged || answer.status != 416) && settles_read(answer, offset, last);
    });
    if (!response) return fail(response.error());
    if (response->status == 200) return part_of(response->body, offset, size);
    if (response->status == 206) return part_of(response->body, 0, size);
    if (response->status == 416) return Buffer();  // The range starts past the end.
    return fail(Code::kNotFound, "{} does not exist", url_of(key));
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return fail(valid.error());
    const std::string prefix = client_.location().prefix + (folder.empty() ? "" : folder + '/');
    std::vector<StoreEntry> entries;
    std::string token;
    do {
      const std::string resume =
          token.empty() ? "" : fmt::format("continuation-token={}&", percent_encode(token));
      std::optional<Page> page;
      const auto response = client_.send(
          {.target = fmt::format("?{}delimiter=%2F&list-type=2&prefix={}", resume, percent_encode(prefix))},
          [&](const S3Response& answer) {
            page = read_page(answer.body, prefix);
            return answer.status == 200 && page && (token.empty() || page->next_token != token);
          });
      if (!response) return failure("list", folder, response.error());
      std::ranges::move(page->entries, std::back_inserter(entries));
      token = std::move(page->next_token);
    } while (!token.empty());
    tidy_listing(entries);
    return entries;
  }

  Result<> remove(const std::string& key) override {
    return send("remove", key, {.method = "DELETE"}, is_removed).map([](const S3Response&) {});
  }

  // An object is durable before it is visible.
  Result<> sync(const std::string& folder) override { return check_folder(folder); }

  Result<std::optional<int64_t>> server_unix_ms() override {
    const auto settles = [](const S3Response& answer) { return settles_read(answer, 0, INT64_MAX); };
    return send("read", kStoreMarker, {}, settles).map([](const S3Response& response) {
      const int64_t seconds = curl_getdate(response.date.c_str(), nullptr);
      return seconds < 0 ? std::nullopt : std::optional(seconds * 1000);
    });
  }

 private:
  enum class Crc : uint8_t { kUntried, kVerified, kUnsupported };

  [[nodiscard]] std::string url_of(const std::string& key) const {
    return fmt::format("{}{}/{}{}", kS3Scheme, client_.location().bucket, client_.location().prefix, key);
  }

  Result<S3Response> send(std::string_view action, const std::string& key, S3Request request,
                          const std::function<bool(const S3Response&)>& settles) {
    if (request.body != nullptr && !ContentsCheck::passes(*request.body))
      return fail(Code::kUnavailable, "cannot {} {}: it has changed in memory", action, key);
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    const std::string object = client_.location().prefix + key;
    for (const std::string_view part : split(object, '/')) request.target += '/' + percent_encode(part);
    auto response = client_.send(request, settles);
    if (!response) return failure(action, key, response.error());
    return response;
  }

  Result<S3Response> send_with_md5(std::string_view action, const std::string& key, S3Request request,
                                   const std::function<bool(const S3Response&)>& settles) {
    const Result<std::string> md5 = md5_text(*request.body);
    if (!md5) return failure(action, key, md5.error());
    request.headers.push_back("Content-MD5: " + *md5);
    return send(action, key, std::move(request), settles);
  }

  [[nodiscard]] tl::unexpected<Error> failure(std::string_view action, const std::string& key,
                                              const Error& cause) const {
    return fail(cause.code, "cannot {} {}: {}", action, url_of(key), cause.message);
  }

  S3Client client_;
  std::atomic<Crc> crc_ = Crc::kUntried;
};

}  // namespace

std::unique_ptr<Store> make_s3_store(S3Location location) {
  return std::make_unique<S3Store>(std::move(location));
}

}  // namespace tp
