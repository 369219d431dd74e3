#include "common/store/s3_listing.hpp"

#include <algorithm>
#include <pugixml.hpp>

namespace tp {
namespace {

struct Page {
  std::vector<S3Entry> entries;
  std::string next_token;  // Empty on the last page.
};

// Nothing if the body is no listing.
std::optional<Page> read_page(const Buffer& body, const std::string& prefix, size_t number) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return std::nullopt;
  const pugi::xml_node listing = document.child("ListBucketResult");
  Page page;
  const auto add = [&](std::string_view key, uint64_t size, bool is_folder, const char* etag) {
    if (is_folder && key.ends_with('/')) key.remove_suffix(1);
    if (key.starts_with(prefix))
      page.entries.push_back({{std::string(key.substr(prefix.size())), size, is_folder}, etag, number});
  };
  for (const pugi::xml_node& file : listing.children("Contents")) {
    if (file.child("Key").empty() || file.child("Size").empty()) return std::nullopt;
    add(file.child_value("Key"), file.child("Size").text().as_ullong(), false, file.child_value("ETag"));
  }
  for (const pugi::xml_node& folder : listing.children("CommonPrefixes"))
    add(folder.child_value("Prefix"), 0, true, "");
  const bool has_more = listing.child("IsTruncated").text().as_bool();
  if (has_more) page.next_token = listing.child_value("NextContinuationToken");
  if (listing.empty() || (has_more && page.next_token.empty())) return std::nullopt;
  return page;
}

}  // namespace

Result<std::vector<S3Entry>> list_prefix(S3Client& client, const std::string& start) {
  const std::string prefix = client.location().prefix + start;
  std::vector<S3Entry> entries;
  std::string token;
  for (size_t number = 0; number == 0 || !token.empty(); ++number) {
    const std::string resume =
        token.empty() ? "" : fmt::format("continuation-token={}&", percent_encode(token));
    std::optional<Page> page;
    const auto response = client.send(
        {.target = fmt::format("?{}delimiter=%2F&list-type=2&prefix={}", resume, percent_encode(prefix))},
        [&](const S3Response& answer) {
          page = read_page(answer.body, prefix, number);
          return answer.status == 200 && page && (token.empty() || page->next_token != token);
        });
    if (!response) return fail(response.error());
    std::ranges::move(page->entries, std::back_inserter(entries));
    token = std::move(page->next_token);
  }
  return entries;
}

}  // namespace tp
