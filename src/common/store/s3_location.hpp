// Where an S3 store is and how to sign for it.
#pragma once

#include <chrono>
#include <functional>
#include <vector>

#include "common/base/result.hpp"

namespace tp {

constexpr std::string_view kS3Scheme = "s3://";

struct S3Location {
  std::string bucket;
  std::string prefix;                  // Empty, or ends with '/'.
  std::vector<std::string> endpoints;  // Gateways of the same bucket, with no '/' at the end.
  std::string region;
  std::chrono::milliseconds silence_limit{10'000};  // A request that moves no byte for so long has failed.
  std::string access_key;                           // Empty for a public bucket.
  std::string secret_key;
  std::string session_token;
  std::string ca_bundle;
  std::chrono::seconds throttling_limit{};  // As for open_store().
  bool uses_witnesses = false;              // See s3_witness.hpp.
};

// The value of an environment variable, or "".
using Environment = std::function<std::string(const char* name)>;
std::string process_environment(const char* name);

// Reads "s3://BUCKET[/PREFIX][?endpoint=URL[,URL...]][&region=NAME][&timeout=SECONDS]". The AWS_* variables
// give the credentials, and the endpoint and region if the text does not. kInvalid names the cause.
Result<S3Location> parse_s3_location(std::string_view text, const Environment& environment);

}  // namespace tp
