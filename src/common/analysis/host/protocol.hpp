// What a helper and its plug-in host say to each other, over a socket. Each message is a Frame and its bytes.
// The helper sends kCreate, any number of kMap or kMerge, and then kSave or kReport. The host answers once:
// kOutput at the end, or kFailure at any time.
#pragma once

#include <cstdint>

namespace tp::analysis::host {

// It lies beside the helper's executable. Arguments: PLUGIN_FILE MEMORY_BYTES PARENT_PID.
constexpr const char* kProgram = "tidepool-plugin-host";
constexpr int kSocket = 3;

enum class Message : uint32_t {
  kCreate,   // A tidepool_plugin_field.
  kMap,      // Three starts and three extents, of 64 bits each, then the values.
  kMerge,    // What a save wrote.
  kSave,     // Empty.
  kReport,   // Empty.
  kOutput,   // What the plug-in wrote.
  kFailure,  // The cause, as text.
};

struct Frame {
  Message message;
  uint32_t size;
};

}  // namespace tp::analysis::host
