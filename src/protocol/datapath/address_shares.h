#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/cap_array.h"
#include "base/minimum_table.h"
#include "datapath/address_chances.h"
#include "enforce/share.h"
#include "policy/fairness.h"

namespace tidegate {

// What all caps of one server share for their addresses.
struct AddressRoom {
  std::size_t addresses = 0;
  const MinimumTable* minimums = nullptr;  // They count until an owner has answered.
  CapArray<AddressChances::Set> sets;      // Only for its memory, which is not resident until it is used.

  [[nodiscard]] AddressChances& chances() const { return reinterpret_cast<AddressChances&>(sets[0]); }
};

// How one address stands at a cap.
struct Odds {
  float passing = 1;  // The part of its packets that the cap is likely to pass.
  float chance = 1;   // That its next packet is within its fair rate. 1 if it keeps within that by itself.
  bool is_overdrawn = false;   // It offers far more than its fair rate, and has had more than others like it.
  bool is_guaranteed = false;  // Its next packet is within its minimum.

  // If the cap makes no difference between addresses.
  [[nodiscard]] static Odds alike(const Fairness& fairness) {
    return {std::min(1.0F, fairness.chance / static_cast<float>(tuning::kFairPart)), fairness.chance};
  }
};

// Shares one server's part of a busy cap among the cap's addresses, however many there are.
//
// An address earns *credit* at the fair rate, times the part of its traffic that comes to this server, and
// spends it on the packets that pass. Its chance is the fair rate over what it is offered on all servers,
// raised while it has credit and lowered while it is in debt. So luck, and errors in the rates, even out.
//
// The fair rate of an address that has a minimum is higher by that much. It also earns *rights* at the
// minimum, in the same way, and spends them on the packets that go before all others.
//
// The Policer counts every packet here. Lanes count samples, and read the chances from AddressChances.
// While the cap has only one address, that has the cap's own chance, and is listed just once.
class AddressShares {
 public:
  AddressShares(Instant now, CapId cap, AddressRoom& room) : cap_(cap), room_(room), began_at_(now) {}
  ~AddressShares();
  AddressShares(const AddressShares&) = delete;
  AddressShares& operator=(const AddressShares&) = delete;

  // ---- Packets

  // Brings the address up to date, so it must come before the others.
  [[nodiscard]] Odds odds(Instant now, MemberKey key);
  void count_offered(MemberKey key, double bytes);
  void count_guaranteed(MemberKey key, double bytes);
  void count_passed(MemberKey key, double bytes);
  void publish(MemberKey key);  // To the lanes, from now on.

  // Bytes a second that have lately been within minimums here.
  [[nodiscard]] double guaranteed_rate() const { return guaranteed_.here; }

  [[nodiscard]] bool has_minimum(MemberKey key) const;
  [[nodiscard]] bool has_minimums() const {
    return has_minimum_in_use() || (room_.minimums != nullptr && room_.minimums->find(cap_) != nullptr);
  }
  [[nodiscard]] bool has_minimum_in_use() const { return is_divided() && now_ < guaranteed_at_ + kWindow; }

  // For an address of which the owner has said nothing yet.
  [[nodiscard]] float newcomers_chance() const;

  // ---- The owner

  // It is told of so many times the traffic that is here. See TcpGauge.
  void set_pressure(double pressure) { pressure_ = pressure; }

  void advise(Instant now, const Fairness& fairness);
  void take_answer(Instant now, const AddressList& answer);

  // The traffic has changed, so for a while rates are measured and listed sooner.
  void hurry(Instant now) { began_at_ = now; }

  // A new session knows nothing of the last list.
  void relist(Instant now);

  // When tend() is due. It forgets idle addresses, and should be followed by a list.
  [[nodiscard]] Instant due() const;
  void tend(Instant now);

  // None if it would be as empty as the last one.
  [[nodiscard]] std::optional<AddressList> list(Instant now);

  Instant wake_at = kNever;

 private:
  struct Entry {
    MemberKey key = 0;
    bool is_listed = false;
    bool is_answered = false;
    bool is_published = false;
    float here = 0;  // Bytes a second, as of `at`.
    float elsewhere = 0;
    float minimum = 0;
    float credit = 0;                    // Bytes.
    float rights = 0;                    // Likewise.
    float length = tuning::kFullPacket;  // Of the packets that lately spent those.
    Instant at;
    Instant seen_at;

    [[nodiscard]] double part_here() const { return (here + 1.0) / (here + elsewhere + 1.0); }
  };

  [[nodiscard]] bool is_divided() const { return fairness_.is_shared || entries_.size() > 1; }
  [[nodiscard]] Entry* find(MemberKey key);
  [[nodiscard]] Entry* open(Instant now, MemberKey key);
  Entry& add(Instant now, MemberKey key);
  void keep_up(Instant now);
  void age(Entry& entry) const;
  [[nodiscard]] double credit_range(const Entry& entry) const;
  [[nodiscard]] static double most_rights(const Entry& entry);
  [[nodiscard]] bool is_near(double room) const;
  [[nodiscard]] bool must_yield(const Entry& entry) const;
  [[nodiscard]] double room_for(const Entry& entry) const;
  [[nodiscard]] Odds odds_of(const Entry& entry) const;
  [[nodiscard]] Odds with_minimum_first(const Entry& entry, Odds odds) const;
  void republish(const Entry& entry);
  [[nodiscard]] double seconds_for(double packets) const;
  [[nodiscard]] double longest_memory() const;

  CapId cap_;
  AddressRoom& room_;
  Fairness fairness_;
  std::vector<Entry> entries_;
  absl::flat_hash_map<MemberKey, std::uint32_t> places_;
  std::uint32_t last_found_ = 0;
  Entry newcomers_;   // As one: the addresses without an answer that would be light, if they were only here.
  Entry guaranteed_;  // Likewise: all that is within minimums.
  double pressure_ = 1;

  Instant now_ = kLongAgo;
  double memory_ = 1;                  // The seconds over which rates are averaged now.
  double lump_ = tuning::kFullPacket;  // The most that has lately passed at once.
  // Lately, among the addresses that are far beyond the fair rate. From -1 to 1.
  double least_credit_ = 0;
  double most_credit_ = 0;

  Instant began_at_;
  Instant guaranteed_at_ = kLongAgo;  // When an address with a minimum last had a packet.
  Instant tended_at_ = kLongAgo;
  bool has_listed_traffic_ = false;
};

}  // namespace tidegate
