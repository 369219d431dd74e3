// A plug-in host, as its parent sees it. Whatever the plug-in does, no call here takes longer than the time
// that is left, and nothing but an error comes of it.
#pragma once

#include <sys/types.h>

#include <chrono>

#include "common/analysis/analysis.hpp"
#include "common/analysis/host/protocol.hpp"

namespace tp::analysis {

class HostProcess {
 public:
  explicit HostProcess(const AnalysisOptions& options);
  HostProcess(const HostProcess&) = delete;
  HostProcess& operator=(const HostProcess&) = delete;
  // Kills the host and any process that it started.
  ~HostProcess();

  // Waits until the host has read the file, which has a time limit of its own, and returns its digest.
  // kNotFound if it is absent, and kUnavailable if it cannot be read.
  // The host dies with the thread that calls this. After any error, the object can only be destroyed.
  Result<std::string> start(const std::string& plugin_file);
  Result<> send(host::Message message, ByteSpan first = {}, ByteSpan second = {});
  Result<std::string> receive(size_t max_bytes);

 private:
  // False if the host has hung up.
  Result<bool> write(ByteSpan bytes);
  Result<> read(std::span<std::byte> bytes);
  Result<> wait_for(int16_t events);
  // Says how the host ended.
  Error stop();

  AnalysisOptions options_;
  std::chrono::nanoseconds time_left_;
  pid_t pid_ = 0;
  int socket_ = -1;
};

}  // namespace tp::analysis
