// A message that decodes must encode to a fixed point. These two types contain every kind of field.
#include "base/message.h"
#include "fuzz_target.h"
#include "protocol/worker_protocol.h"

namespace tercet {
namespace {

template <class Message>
void check_round_trip(ByteSpan bytes) {
  const Bytes encoded = encode_message(decode_message<Message>(bytes));
  check_invariant(encode_message(decode_message<Message>(encoded)) == encoded,
                  "a message changes when it is encoded again");
}

}  // namespace

void run_input(FuzzedDataProvider& input) {
  const bool is_request = input.ConsumeBool();
  const Bytes bytes = input.ConsumeRemainingBytes<uint8_t>();
  is_request ? check_round_trip<PollRequest>(bytes) : check_round_trip<PollRequest::Response>(bytes);
}

}  // namespace tercet
