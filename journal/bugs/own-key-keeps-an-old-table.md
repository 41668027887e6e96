# own-key-keeps-an-old-table: a cut-off server missed changes, and its own removal (open with one peer)

**How it showed.** Under `even-shares`, a server with its own key heard four peers and no allocator. It passed a blocked group for good, once its peers had restarted or it had been removed.

**Cause.** It borrowed no table after it had forwarded, and took only an allocator's word of its revocation.

**Fix.** Two peers' word is enough for either. One peer's is not, as that peer may be stolen. The file `revoked` tells the next process.

**Test.** `StolenKey.ARunningServerBorrowsWhatTwoPeersHaveAndCannotPassOnAsChanges`, and `Sealed.TwoPeersTellAServerOfItsRevocationAsOneAllocatorDoes`, and `OwnKeys.AServerRemembersItsRevocationThoughItRestartsCutOff`.

**Open.** With one of several peers in reach: `StolenKey.KnownIssueOnePeerCannotLendARunningServerItsTable`.
