package dev.wildhearth.checker;

import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.protocol.game.ActionId;
import java.util.List;
import java.util.Set;

/** What a built-in action of a player without {@code admin} must never save. */
final class AuthorizationModel {
    private static final Set<Integer> ADMIN_ACTION_IDS = Set.of(
            ActionId.GRANT_ITEMS_VALUE,
            ActionId.GRANT_ITEMS_TO_PLAYER_VALUE,
            ActionId.INSTALL_CONTAINER_VALUE,
            ActionId.INSTALL_MACHINE_VALUE);

    private AuthorizationModel() {}

    static void checkEdit(SentEdit edit, List<Effect> effects, EditChanges changes) {
        if (!edit.permissions().isOrdinary()) {
            return;
        }
        if (ADMIN_ACTION_IDS.contains(edit.actionId())
                || (edit.actionId() == ActionId.TRIGGER_EXPLOSION_VALUE && edit.permissions() != Permissions.EXPLODE)) {
            changes.reportMismatch("action needs a permission: actionId=%d permissions=%s"
                    .formatted(edit.actionId(), edit.permissions()));
        }
        for (Effect effect : effects) {
            for (Effect.Change change : effect.changes()) {
                if (change instanceof Effect.PrivateAccess access && access.ownerId() != edit.playerId()) {
                    changes.reportMismatch("block belongs to another player: location=%s ownerId=%d"
                            .formatted(new Location(effect.resourceId(), access.index()), access.ownerId()));
                }
            }
        }
    }
}
