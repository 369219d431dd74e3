// What a helper and its plug-in host say to each other, over a socket. Each message is a Frame and its bytes.
// The host begins with a kOutput that holds the digest of the plug-in's file, and sends an empty one once it
// has loaded that. The helper then sends kCreate, any number of kMap or kMerge, and kSave or kReport, which
// the host answers with kOutput. It may end with kFailure, kUnreadable or kAbsent at any time.
#pragma once

#include <cstdint>

namespace tp::analysis::host {

// It lies beside the helper's executable. Arguments: PLUGIN_FILE MEMORY_BYTES PARENT_PID.
constexpr const char* kProgram = "tidepool-plugin-host";
constexpr int kSocket = 3;
constexpr uint32_t kDigestLength = 64;  // SHA-256, in hexadecimal.

enum class Message : uint32_t {
  kCreate,      // A tidepool_plugin_field.
  kMap,         // Three starts and three extents, of 64 bits each, then the values.
  kMerge,       // What a save wrote.
  kSave,        // Empty.
  kReport,      // Empty.
  kOutput,      // What the plug-in wrote.
  kFailure,     // The cause, as text.
  kUnreadable,  // Likewise, if this machine is at fault and another may do better.
  kAbsent,      // Likewise, if that will last: it has no such file, or none that loads.
};

struct Frame {
  Message message;
  uint32_t size;
};

}  // namespace tp::analysis::host
