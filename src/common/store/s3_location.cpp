#include "common/store/s3_location.hpp"

#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "common/format/text.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

bool is_made_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
           punctuation.find(c) != std::string_view::npos;
  });
}

// What comes before the first `separator`, and what comes after it.
std::pair<std::string_view, std::string_view> cut(std::string_view text, char separator) {
  const size_t at = text.find(separator);
  return {text.substr(0, at), at == std::string_view::npos ? "" : text.substr(at + 1)};
}

std::string_view without_end_slashes(std::string_view text) {
  return text.substr(0, text.find_last_not_of('/') + 1);
}

Result<> add_endpoints(std::string_view list, S3Location& location) {
  for (const std::string_view item : split_list(list, ',')) {
    const std::string_view url = without_end_slashes(item);
    if (url.find('@') != std::string_view::npos) {
      return fail(Code::kInvalid, "credentials belong in the AWS_* variables, not in an endpoint");
    }
    if (!(url.starts_with("http://") || url.starts_with("https://")) || !is_made_of(url, ":/.-_[]")) {
      return fail(Code::kInvalid, "endpoint {} must look like http://HOST:PORT or https://HOST",
                  quoted_text(item));
    }
    location.endpoints.emplace_back(url);
  }
  return {};
}

Result<> set_option(std::string_view option, S3Location& location) {
  const auto [name, value] = cut(option, '=');
  if (name == "endpoint") return add_endpoints(value, location);
  if (name == "region") {
    location.region = value;
    return {};
  }
  if (name != "timeout") {
    return fail(Code::kInvalid, "option {} is not endpoint, region or timeout", quoted_text(name));
  }
  double seconds = 0;
  const bool is_number = std::from_chars(value.begin(), value.end(), seconds).ptr == value.end();
  if (!is_number || !(seconds >= 0.1 && seconds <= 3600)) {
    return fail(Code::kInvalid, "timeout must be 0.1 to 3600 seconds, not {}", quoted_text(value));
  }
  location.silence_limit = std::chrono::milliseconds(static_cast<int64_t>(seconds * 1000));
  return {};
}

// Ceph names another tenant's bucket TENANT:BUCKET. HOST:PORT is a mistake that looks alike.
bool is_bucket_name(std::string_view name) {
  if (name.find(':') == std::string_view::npos) return is_made_of(name, ".-_") && !name.starts_with('.');
  const auto [tenant, bucket] = cut(name, ':');
  return is_made_of(tenant, "-_") && is_made_of(bucket, ".-_") &&
         bucket.find_first_not_of("0123456789") != std::string_view::npos;
}

Result<> read_text(std::string_view text, S3Location& location) {
  const auto [path, options] = cut(text.substr(kS3Scheme.size()), '?');
  const auto [bucket, prefix] = cut(without_end_slashes(path), '/');
  if (!is_bucket_name(bucket)) return fail(Code::kInvalid, "{} is not a bucket's name", quoted_text(bucket));
  if (auto valid = check_folder(prefix); !valid) return valid;
  location.bucket = bucket;
  if (!prefix.empty()) location.prefix = fmt::format("{}/", prefix);
  if (options.empty()) return {};
  for (const std::string_view option : split_list(options, '&')) {
    if (auto set = set_option(option, location); !set) return set;
  }
  return {};
}

Result<> read_credentials(const Environment& environment, S3Location& location) {
  location.access_key = environment("AWS_ACCESS_KEY_ID");
  location.secret_key = environment("AWS_SECRET_ACCESS_KEY");
  location.session_token = environment("AWS_SESSION_TOKEN");
  location.ca_bundle = environment("AWS_CA_BUNDLE");
  if (location.access_key.empty() != location.secret_key.empty()) {
    return fail(Code::kInvalid, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
  }
  // Two of them go into headers, and a file saved on Windows leaves a carriage return on all.
  if ((location.access_key + location.secret_key + location.session_token).find_first_of("\r\n") !=
      std::string::npos) {
    return fail(Code::kInvalid, "the AWS_* credentials contain a line break");
  }
  return {};
}

Result<> fill_in_defaults(const Environment& environment, S3Location& location) {
  for (const char* name : {"AWS_REGION", "AWS_DEFAULT_REGION"}) {
    if (location.region.empty()) location.region = environment(name);
  }
  if (location.region.empty()) location.region = "us-east-1";
  if (!is_made_of(location.region, "-_")) {
    return fail(Code::kInvalid, "{} is not a region's name", quoted_text(location.region));
  }
  if (!location.endpoints.empty()) return {};
  for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}) {
    if (const std::string list = environment(name); !list.empty()) return add_endpoints(list, location);
  }
  return add_endpoints(fmt::format("https://s3.{}.amazonaws.com", location.region), location);
}

}  // namespace

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Result<S3Location> parse_s3_location(std::string_view text, const Environment& environment) {
  S3Location location;
  const auto read = read_text(text, location)
                        .and_then([&] { return read_credentials(environment, location); })
                        .and_then([&] { return fill_in_defaults(environment, location); });
  if (!read) return fail(Code::kInvalid, "bad S3 location: {}", read.error().message);
  return location;
}

}  // namespace tp
