#include "session/census_codec.h"

#include <algorithm>

#include "base/within.h"
#include "session/codec.h"

namespace tidegate {

void write(const AddressRates& rates, OrderedStream& stream, Instant due) {
  const std::size_t bytes = kEntryBytes + (sizeof(AddressHash) + sizeof(float)) * rates.entries.size();
  wire::AddressRates& out = *stream.batch(bytes, due).add_address_rates();
  out.set_cap(rates.cap);
  out.set_ends_list(rates.ends_list);
  out.set_unrated(static_cast<float>(rates.unrated));
  for (const AddressRates::Entry& entry : rates.entries) {
    out.add_addresses(entry.address);
    out.add_rates(static_cast<float>(entry.rate));
  }
}

AddressRates read(const wire::AddressRates& in) {
  constexpr float kHighestRate = 1e12F;
  AddressRates rates{
      .cap = in.cap(), .ends_list = in.ends_list(), .unrated = within(in.unrated(), 0, kHighestRate)};
  const int size =
      std::min({in.addresses_size(), in.rates_size(), static_cast<int>(AddressRates::kMostEntries)});
  for (int i = 0; i < size; ++i)
    rates.entries.push_back(
        {in.addresses(i), static_cast<std::uint64_t>(within(in.rates(i), 0, kHighestRate))});
  return rates;
}

}  // namespace tidegate
