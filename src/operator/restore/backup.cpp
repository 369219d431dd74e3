#include "operator/restore/backup.hpp"

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/open.hpp"

namespace tp::restore {
namespace {

// A store in which every run's name leads to the one folder.
class LoneFolder final : public Store {
 public:
  explicit LoneFolder(std::unique_ptr<Store> folder) : folder_(std::move(folder)) {}

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return folder_->read(inside(key), offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& key) override { return folder_->list(inside(key)); }
  Result<> put(const std::string& /*key*/, const Buffers& /*contents*/) override { return refusal(); }
  Result<bool> create(const std::string& /*key*/, const Buffers& /*contents*/) override { return refusal(); }
  Result<> remove(const std::string& /*key*/) override { return refusal(); }
  Result<> sync(const std::string& /*key*/) override { return {}; }
  [[nodiscard]] size_t calls_at_once() const override { return folder_->calls_at_once(); }

 private:
  static std::string inside(const std::string& key) {
    const size_t end = key.find('/', key.find('/') + 1);
    return end == std::string::npos ? "" : key.substr(end + 1);
  }
  static tl::unexpected<Error> refusal() { return fail(Code::kDenied, "a backup is only read"); }

  const std::unique_ptr<Store> folder_;
};

}  // namespace

Result<Backup> open_backup(const std::string& location, const std::string& name) {
  Result<std::unique_ptr<Store>> opened = open_store(location, StoreAge::kMayBeNew, std::chrono::minutes(2));
  if (!opened) return fail(opened.error());
  const auto store = std::make_shared<LoneFolder>(std::move(*opened));
  // Its files show which run it is, even if its pointer is lost.
  const Result<RunId> id = identify_run(*store, {name, "backup"});
  const Result<Buffer> bytes =
      id.and_then([&](const RunId& run) { return store->read_all(layout::declaration(run)); });
  if (!bytes && bytes.error().code != Code::kNotFound) return fail(bytes.error());
  const Result<RunInfo> stored =
      bytes.and_then([](const Buffer& file) { return unwrap<RunInfo>(FileKind::kRunInfo, file.span()); });
  if (!stored) {
    return fail(Code::kInvalid, "{} is no copy of a run's folder, which is STORE/NAME/RUN: {}", location,
                bytes ? stored.error().message : "it has no declaration");
  }
  const RunId& declared = stored->declaration.id;
  const RunUid uid = declared.uid == uid_of_earlier_run(declared) ? RunUid::kUnknown : id->uid;
  return read_run_info(*store, {name, declared.run, uid}).map([&](RunInfo&& info) {
    return Backup{Run(store, std::move(info)), declared.run};
  });
}

}  // namespace tp::restore
