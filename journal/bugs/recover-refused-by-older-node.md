# The new `tyto recover` failed against a node of the previous release

**Found** by an independent tester (a model): every call got HTTP 400.

**Cause.** The request always had the field `assume_intact_disks`, and the admin server refuses unknown fields.

**Fix.** The field is omitted when false. An older node still judges a rebuild by its own rule, so use an upgraded node where there is one.

**Test.** `TestRecoverRequestHasOnlyTheFieldsOfProtocolVersion2ByDefault`.
