#include "helper/hold/pack_file.hpp"

#include "common/format/layout.hpp"
#include "common/store/contents_check.hpp"
#include "common/store/run_folder.hpp"
#include "helper/hold/written_packs.hpp"

namespace tp {

Result<uint64_t> send_pack_start(Store& store, const StepName& step, const PackStart& start,
                                 uint64_t least_free) {
  if (const std::optional<StoreSpace> space = store.space(); space && space->free_bytes < least_free)
    return fail(Code::kNoSpace, "the store is nearly full");
  PackUpload& way = *start.way;
  const std::string key = layout::step_file(step.run, step.step, way.place.name);
  uint64_t least_growth = kLeastUploadBytes;
  const auto send = [&]() -> Result<> {
    const std::lock_guard lock(way.mutex);
    if (way.is_closed) return {};
    const ContentsCheck check(start.contents.pieces, start.contents.checksums);
    const Abandonment abandonment(way.given_up);
    Result<> sent = store.send_ahead(key, start.contents.pieces, way.upload);
    way.is_closed = !sent;
    if (sent) least_growth = way.upload->least_growth();
    return sent;
  };
  return RunFolder(store, step.run).write(key, send).map([&] { return least_growth; });
}

Result<> discard_pack_start(Store& /*store*/, const std::shared_ptr<PackUpload>& way) {
  const std::lock_guard lock(way->mutex);
  if (!way->upload) return {};
  return way->upload->discard().map([&] { way->upload.reset(); });
}

Result<PackWord> put_pack_file(const PackStart& start, std::span<const Record> records,
                               const std::string& name, const std::function<Result<>(const Buffers&)>& put) {
  PackContents pack = start.contents;
  pack.add_last_section(records);
  const bool goes_on = start.way && start.way->place.name == name;
  const auto turn = goes_on ? std::unique_lock(start.way->mutex) : std::unique_lock<std::mutex>();
  const Upload::Offer offer(goes_on && !std::exchange(start.way->is_closed, true) ? start.way->upload.get()
                                                                                  : nullptr);
  const ContentsCheck check(pack.pieces, pack.checksums);
  const Result<> written = put(pack.pieces);
  if (!check.has_passed() && !ContentsCheck::passes(pack.pieces))
    return fail(Code::kCorrupt, "a record of a pack has changed in memory");
  const bool has_parts =
      std::ranges::any_of(records, [](const Record& one) { return one.header.part.has_value(); });
  return written.map([&] { return has_parts ? word_for(name, pack.pieces) : word_for_blocks(name, pack); });
}

}  // namespace tp
