#include "checks/send_checks.hpp"

#include "common/protocol/tuning.hpp"

namespace tp::sim {
namespace {

template <class Message>
Message read(const Frame& frame) {
  return deserialize<Message>(frame.head.span()).value();
}

}  // namespace

SendChecks::SendChecks(History& history) : scheduler_(history.scheduler) {
  history.world.fabric.on_request.emplace_back(std::bind_front(&SendChecks::on_request, this));
  history.world.fabric.on_reply.emplace_back(std::bind_front(&SendChecks::on_reply, this));
}

void SendChecks::on_request(const Site& from, const Site* /*to*/, const Frame& request) {
  if (request.type == OfferPiece::kType && request.payload.empty())
    offered_[read<OfferPiece>(request).piece] = scheduler_.now();
  if (request.type == PiecePart::kType && read<PiecePart>(request).offset > 0)
    scheduler_.count("piece_in_several_parts");
  if (request.type == CommitBlocks::kType && read<CommitBlocks>(request).blocks.size() > 1)
    scheduler_.count("commit_of_several_blocks");
  if (request.type > CommitBlocks::kType) return;
  const size_t bytes = request.head.size() + total_size(request.payload);
  scheduler_.require(bytes <= kMaxUserFrameBytes, "frames_fit", "{} sends {} bytes in one", from.name, bytes);
}

void SendChecks::on_reply(const Site& /*from*/, const Frame& request, const Frame& reply) {
  if (request.type != OfferPiece::kType) return;
  const auto offer = read<OfferPiece>(request);
  const auto answer = read<PieceAnswer>(reply);
  if (answer.blocks.size() > 1)
    scheduler_.count(offer.raw.empty() ? "piece_of_several_records" : "piece_of_several_raw_blocks");
  const auto offered = offered_.extract(offer.piece);
  if (offered && !answer.blocks.empty() && scheduler_.now() - offered.mapped() > kLongestHold + kCreditLife)
    scheduler_.count("piece_outlived_its_credit");
}

}  // namespace tp::sim
