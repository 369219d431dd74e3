// The input is a run's note for upkeep.
#include "common/store/upkeep_files.hpp"
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const Result<UpkeepNote> note = decode_upkeep_note(enveloped(FileKind::kUpkeepNote, data, size).span());
  if (!note) return 0;
  invariant(decode_upkeep_note(wrap(FileKind::kUpkeepNote, *note).span()).has_value(),
            "a note can be copied");
  return 0;
}
