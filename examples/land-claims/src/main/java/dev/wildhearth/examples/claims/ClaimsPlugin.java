package dev.wildhearth.examples.claims;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;

/** Lets players claim chunks, in which nobody else can then change a block, container or machine. */
public final class ClaimsPlugin implements GamePlugin {
    static final int CLAIM_CHUNK_ACTION_ID = 1200;
    static final int RELEASE_CHUNK_ACTION_ID = 1201;
    private static final int PROTECTION_RULE_ID = 1202;
    private static final int ERASE_RULE_ID = 1203;
    static final int RELEASE_MACHINE_RULE_ID = 1204;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(CLAIM_CHUNK_ACTION_ID, new ClaimChunk());
        registry.addAction(RELEASE_CHUNK_ACTION_ID, new ReleaseChunk());
        registry.addInterceptor(PROTECTION_RULE_ID, new ClaimProtection());
        registry.addEraseRule(ERASE_RULE_ID, ErasedClaims::releaseClaims);
        registry.addMachine(RELEASE_MACHINE_RULE_ID, new ErasedClaims());
    }
}
