// The input is each of upkeep's files in turn.
#include "common/store/upkeep_files.hpp"
#include "common/store/window_receipts.hpp"
#include "fuzz/enveloped.hpp"
#include "results/reader/decisions.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  std::ignore = deserialize<WindowsHome>(std::as_bytes(std::span(data, size)));
  std::ignore = deserialize<WindowReceipt>(std::as_bytes(std::span(data, size)));
  std::ignore = decode_deed(enveloped(FileKind::kDeed, data, size).span());
  const Result<UpkeepNote> note = decode_upkeep_note(enveloped(FileKind::kUpkeepNote, data, size).span());
  if (!note) return 0;
  invariant(decode_upkeep_note(wrap(FileKind::kUpkeepNote, *note).span()).has_value(),
            "a note can be copied");
  return 0;
}
