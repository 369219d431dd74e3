// Sends four blocks at once, the first with a flaw, and then the first without. Prints the five answers.
// Arguments: the pool file, and "undecodable", "damaged" or "changed".
#include <numeric>

#include "common/async/task.hpp"
#include "common/protocol/tuning.hpp"
#include "rank/sharing/rank_links.hpp"

namespace tp {
namespace {

constexpr uint32_t kBlocks = 4;
constexpr uint64_t kCells = 256;

OutgoingBlock sound_block(const Declaration& run, uint32_t number) {
  std::array<float, kCells> values{};
  std::iota(values.begin(), values.end(), 0.0F);
  const Box box{{0, 0, number * kCells}, {1, 1, kCells}};
  const Buffer bytes = Buffer::borrow(std::as_bytes(std::span(values))).owned();
  return prepare_block(run, 0, 0, number, box, {}, chunks_from(bytes)).value();
}

void spoil(const Declaration& run, OutgoingBlock& block, std::string_view flaw) {
  if (flaw == "changed") {
    block.values = chunks_from(Buffer(std::string(kCells * sizeof(float), 'x')));
    return;
  }
  invariant(compress(run, block).has_value(), "a sound block compresses");
  Record record = decode_record(join(block.record)).value();
  const Buffer sound = join(record.body);
  const Buffer cut(std::string(sound.text().substr(0, sound.size() / 2)) +
                   std::string(sound.size() / 2, 'x'));
  record.body = {cut};
  record.header.chunks[0].size = cut.size();
  if (flaw == "undecodable") record.header.chunks[0].checksum = checksum(cut.span());
  block.record = encode_record(record);
}

std::string describe(const Result<SendReport>& answer) {
  if (!answer) return "error: " + answer.error().message;
  if (answer->outcome == Outcome::kSaved) return "saved";
  return (answer->outcome == Outcome::kBusy ? "busy: " : "in doubt: ") + answer->reason;
}

Task<> send_all(EventLoop& loop, Session& session, std::string flaw) {
  const FieldSpec field{.name = "u", .dimensions = 1, .shape = {1, 1, kBlocks * kCells}, .blocks = kBlocks};
  Declaration declared{.id = {flaw, "0"}};
  declared.fields.push_back(field);
  const Declaration run = normalize(declared).value();
  const Inbox<Result<Session::RunHandle>> opening(loop);
  session.open(run, 30s, opening.sink());
  const Result<Session::RunHandle> handle = co_await opening;

  std::vector<Inbox<Result<SendReport>>> answers;
  for (uint32_t number = 0; number < kBlocks; ++number) {
    OutgoingBlock block = sound_block(run, number);
    if (number == 0) spoil(run, block, flaw);
    session.send(handle.value(), std::move(block), loop.now(), answers.emplace_back(loop).sink());
  }
  for (const auto& answer : answers) {
    const Result<SendReport> report = co_await answer;
    fmt::print("{}\n", describe(report));
  }
  co_await sleep(loop, kStagedLasts);  // Until then, a retry would carry on with the flawed record.
  session.send(*handle, sound_block(run, 0), loop.now(), answers.front().sink());
  const Result<SendReport> report = co_await answers.front();
  fmt::print("{}\n", describe(report));
  loop.stop();
}

}  // namespace
}  // namespace tp

int main(int /*argc*/, char** argv) {
  const tp::PoolFile pool = tp::read_pool_file(argv[1]).value();
  const std::string flaw = argv[2];
  const auto loop = tp::EventLoop::create();
  const auto network = loop->client_network(pool.credentials);
  tp::Session session(*loop, *network,
                      {{pool.seeds}, flaw == "changed" ? tp::Encode::kHelper : tp::Encode::kRank});
  tp::Scope scope;
  loop->post([&] { scope.spawn(tp::send_all(*loop, session, flaw)); });
  loop->run();
}
