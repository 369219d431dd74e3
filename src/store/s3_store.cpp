#include "store/s3_store.hpp"

#include <optional>
#include <pugixml.hpp>

#include "store/keys.hpp"
#include "store/s3_client.hpp"

namespace tp {
namespace {

bool succeeded(const S3Response& response) { return response.status == 200 || response.status == 204; }

// Only the server's own word counts: a missing bucket and a proxy's error page are 404 too.
bool is_no_such_key(const S3Response& response) {
  return response.status == 404 && error_code_of(response) == "NoSuchKey";
}

std::string range_header(uint64_t offset, uint64_t size) {
  if (size > INT64_MAX - offset) return fmt::format("Range: bytes={}-", offset);
  return fmt::format("Range: bytes={}-{}", offset, offset + std::max<uint64_t>(size, 1) - 1);
}

Buffer part_of(const Buffer& bytes, uint64_t offset, uint64_t size) {
  const size_t start = std::min(offset, bytes.size());
  return bytes.slice(start, std::min(size, bytes.size() - start));
}

// Adds a page of a listing to `entries`, and returns the token for the next: empty after the last page.
// Returns nothing if the body is no listing.
std::optional<std::string> read_page(const Buffer& body, const std::string& prefix,
                                     std::vector<StoreEntry>& entries) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return std::nullopt;
  const pugi::xml_node page = document.child("ListBucketResult");
  const auto add = [&](std::string_view key, uint64_t size, bool is_folder) {
    if (is_folder && key.ends_with('/')) key.remove_suffix(1);
    // Some tools mark a folder with an object named like the prefix itself.
    if (key.size() <= prefix.size() || !key.starts_with(prefix)) return;
    entries.push_back({std::string(key.substr(prefix.size())), size, is_folder});
  };
  for (const pugi::xml_node& file : page.children("Contents")) {
    add(file.child_value("Key"), file.child("Size").text().as_ullong(), false);
  }
  for (const pugi::xml_node& folder : page.children("CommonPrefixes"))
    add(folder.child_value("Prefix"), 0, true);
  const bool has_more = page.child("IsTruncated").text().as_bool();
  const std::string token = has_more ? page.child_value("NextContinuationToken") : "";
  if (page.empty() || (has_more && token.empty())) return std::nullopt;
  return token;
}

class S3Store final : public Store {
 public:
  explicit S3Store(S3Location location) : client_(std::move(location)) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    const auto response = send("write", key, {.method = "PUT", .body = &contents});
    if (!response) return fail(response.error());
    if (!succeeded(*response)) return refusal("write", key, *response);
    return {};
  }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    const auto response =
        send("write", key, {.method = "PUT", .headers = {"If-None-Match: *"}, .body = &contents});
    if (!response) return fail(response.error());
    if (response->status == 412) return false;
    if (!succeeded(*response)) return refusal("create", key, *response);
    return true;
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    offset = std::min<uint64_t>(offset, INT64_MAX - 1);
    S3Request request;
    if (offset != 0 || size != UINT64_MAX) request.headers.push_back(range_header(offset, size));
    const auto response = send("read", key, std::move(request));
    if (!response) return fail(response.error());
    if (response->status == 200) return part_of(response->body, offset, size);
    if (response->status == 206) return part_of(response->body, 0, size);
    if (response->status == 416) return Buffer();  // The range starts past the end.
    if (is_no_such_key(*response)) return fail(Code::kNotFound, "{} does not exist", url_of(key));
    return refusal("read", key, *response);
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return fail(valid.error());
    const std::string prefix = client_.location().prefix + (folder.empty() ? "" : folder + '/');
    std::vector<StoreEntry> entries;
    std::string token;
    do {
      const std::string resume =
          token.empty() ? "" : fmt::format("continuation-token={}&", percent_encode(token));
      const auto response = client_.send(
          {.target = fmt::format("?{}delimiter=%2F&list-type=2&prefix={}", resume, percent_encode(prefix))});
      if (!response) return failure("list", folder, response.error());
      if (!succeeded(*response)) return refusal("list", folder, *response);
      auto next = read_page(response->body, prefix, entries);
      if (!next || (!token.empty() && *next == token)) {
        return failure("list", folder, {Code::kUnavailable, "the server's answer is not a valid listing"});
      }
      token = std::move(*next);
    } while (!token.empty());
    tidy_listing(entries);
    return entries;
  }

  Result<> remove(const std::string& key) override {
    const auto response = send("remove", key, {.method = "DELETE"});
    if (!response) return fail(response.error());
    if (!succeeded(*response) && !is_no_such_key(*response)) return refusal("remove", key, *response);
    return {};
  }

  // An object is durable before it is visible.
  Result<> sync(const std::string& folder) override { return check_folder(folder); }

 private:
  [[nodiscard]] std::string url_of(const std::string& key) const {
    return fmt::format("{}{}/{}{}", kS3Scheme, client_.location().bucket, client_.location().prefix, key);
  }

  Result<S3Response> send(std::string_view action, const std::string& key, S3Request request) {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    const std::string object = client_.location().prefix + key;
    for (const std::string_view part : split(object, '/')) request.target += '/' + percent_encode(part);
    auto response = client_.send(request);
    if (!response) return failure(action, key, response.error());
    return response;
  }

  [[nodiscard]] tl::unexpected<Error> failure(std::string_view action, const std::string& key,
                                              const Error& cause) const {
    return fail(cause.code, "cannot {} {}: {}", action, url_of(key), cause.message);
  }

  // Never a permanent code: an operator can mend a bucket or a policy, and a helper must keep its data till
  // then.
  [[nodiscard]] tl::unexpected<Error> refusal(std::string_view action, const std::string& key,
                                              const S3Response& response) const {
    std::string cause = describe(response);
    if (response.status == 403 && client_.location().access_key.empty()) {
      cause += " (AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are not set)";
    }
    return failure(action, key, {Code::kUnavailable, std::move(cause)});
  }

  S3Client client_;
};

}  // namespace

std::unique_ptr<Store> make_s3_store(S3Location location) {
  return std::make_unique<S3Store>(std::move(location));
}

}  // namespace tp
