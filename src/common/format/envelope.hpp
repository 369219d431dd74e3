// Everything on a disk or in the store starts with an envelope: magic, kind, format version, length and
// checksum, then a serialized struct. Other bytes may follow it.
#pragma once

#include "common/base/serial.hpp"

namespace tp {

enum class FileKind : uint8_t {
  kRunInfo = 1,
  kRecord = 2,
  kPackIndex = 3,
  kManifest = 4,
  kLedgerEntry = 5,  // Of earlier releases.
  kLedgerSnapshot = 6,
  kOwner = 7,
  kShardMarker = 8,
  kClaim = 9,
  kSuccessor = 10,
  kLeftRun = 11,
  kStripe = 12,
  kLaunch = 13,
  kClosing = 14,
  kRunOrder = 15,
  kLedgerCopy = 16,
  kEpoch = 17,
  kMigration = 18,
  kStoreCount = 19,
  kPartSum = 24,
  kStepIndex = 25,
  kAttributes = 26,
  kAttributeValue = 27,
  kStepDigests = 29,  // Of earlier releases, and only of steps that the pool deleted.
  kUpkeepNote = 30,
  kExpiry = 31,
  kQuota = 32,
  kTally = 33,
  kLastCount = 36,
  kWindowsHome = 40,
  kWindowReceipt = 41,
  kDeed = 42,
  kVerdict = 43,
  kDigestsOfDeleted = 44,
  kSummaryIndex = 45,
  kSummary = 46,
  kLateDate = 50,
  kLoneClock = 51,
  kPointer = 60,
};

constexpr size_t kEnvelopeHeaderBytes = 24;

Buffer wrap_bytes(FileKind kind, std::string_view contents, uint16_t version = 1);
// The size of the envelope that `bytes` starts, header included. Needs only the first kEnvelopeHeaderBytes.
Result<size_t> envelope_size(FileKind kind, ByteSpan bytes);
// kCorrupt names the cause: another kind, a newer version, a short file or a wrong checksum.
Result<ByteSpan> unwrap_bytes(FileKind kind, ByteSpan bytes);
// The same, for one of any kind.
Result<> check_envelope(ByteSpan bytes);

template <class T>
Buffer wrap(FileKind kind, const T& value) {
  if constexpr (requires { value.format_version(); }) {
    return wrap_bytes(kind, serialize(value), value.format_version());
  } else {
    return wrap_bytes(kind, serialize(value));
  }
}

template <class T>
Result<T> unwrap(FileKind kind, ByteSpan bytes) {
  return unwrap_bytes(kind, bytes).and_then(deserialize<T>);
}

}  // namespace tp
