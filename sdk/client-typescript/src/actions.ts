import {
  create,
  fromBinary,
  toBinary,
  type DescMessage,
  type MessageInitShape,
  type MessageShape,
} from "@bufbuild/protobuf";
import {
  ActionId,
  BreakBlockSchema,
  ExchangeItemsSchema,
  GrantItemsSchema,
  PlaceBlockSchema,
  OfferTradeSchema,
  AcceptTradeSchema,
  CancelTradeSchema,
  CraftItemsSchema,
  GrantItemsToPlayerSchema,
  IgniteExplosiveSchema,
  InstallContainerSchema,
  InstallMachineSchema,
  LinkMachineSchema,
  TriggerExplosionSchema,
  TransferItemsSchema,
} from "./generated/wildhearth/game_pb.js";
import { traceBlast } from "./blast.js";
import { AIR, FIRST_SPECIAL_TYPE, getBlockProperties } from "./content.js";
import type { Action, ExpectedBlock } from "./edit-window.js";
import type { ItemChange, ItemCount, Prediction, VisibleWorld } from "./prediction.js";
import type { Position } from "./world-view.js";

/** What an action means in the view from which it is submitted. */
export interface Intent {
  expectedBlocks?: ExpectedBlock[];
  prediction?: Prediction;
  /** Replaces the action's payload with one that names what the view shows. */
  payload?: Uint8Array;
}

export interface ViewAction extends Action {
  /** `view` already includes the predictions of all earlier edits. */
  describeIntent?: (view: VisibleWorld) => Intent;
}

const MAX_EXPECTED_BLOCKS = 32;
const MAX_EXPECTED_STACKS = 64;
/** No offer has this id, because sequence numbers are below 2^63. */
const NO_OFFER_ID = 2n ** 64n - 1n;

function defineAction<Schema extends DescMessage>(
  actionId: ActionId,
  schema: Schema,
  describeIntent?: (action: MessageShape<Schema>, view: VisibleWorld) => Intent,
) {
  return (fields: MessageInitShape<Schema>): ViewAction => {
    const payload = toBinary(schema, create(schema, fields));
    return { actionId, payload, describeIntent: (view) => describeIntent?.(fromBinary(schema, payload), view) ?? {} };
  };
}

/** Nothing is expected of a block that is not loaded. */
function expectBlock(view: VisibleWorld, position: Position, contents?: ItemCount[]): ExpectedBlock[] {
  const blockType = view.getBlock(position);
  const hasContents = contents && contents.length <= MAX_EXPECTED_STACKS;
  return blockType === undefined
    ? []
    : [
        {
          position,
          blockType,
          contents: hasContents ? { items: contents } : undefined,
          ...view.getVersions?.(position),
        },
      ];
}

function listChanges(container: Position | undefined, ...stacks: (ItemCount | undefined)[]): ItemChange[] {
  return stacks.flatMap((items) => (items?.count ? [{ container, items }] : []));
}

export const placeBlock = defineAction(ActionId.PLACE_BLOCK, PlaceBlockSchema, ({ position, blockType }, view) => {
  if (!position) return {};
  const isPossible =
    getBlockProperties(view.content, blockType).isBuildable &&
    getBlockProperties(view.content, view.getBlock(position) ?? AIR).isReplaceable;
  const removals = listChanges(undefined, { type: blockType, count: 1 });
  return {
    expectedBlocks: expectBlock(view, position),
    prediction: isPossible ? { blocks: [{ position, blockType }], removals } : {},
  };
});

export const breakBlock = defineAction(ActionId.BREAK_BLOCK, BreakBlockSchema, ({ position }, view) => {
  if (!position) return {};
  const type = view.getBlock(position) ?? AIR;
  const { isBuildable, drops } = getBlockProperties(view.content, type);
  const contents = view.getContainer(position)?.filter((items) => items !== undefined);
  const prediction = {
    blocks: [{ position, blockType: AIR }],
    removals: listChanges(position, ...(contents ?? [])),
    additions: listChanges(undefined, ...(contents ?? []), ...drops),
  };
  return { expectedBlocks: expectBlock(view, position, contents), prediction: isBuildable ? prediction : {} };
});

export const exchangeItems = defineAction(ActionId.EXCHANGE_ITEMS, ExchangeItemsSchema, (action, view) => {
  const { container, deposit, withdrawal } = action;
  if (!container) return {};
  return {
    expectedBlocks: expectBlock(view, container),
    prediction: {
      removals: [...listChanges(undefined, deposit), ...listChanges(container, withdrawal)],
      additions: [...listChanges(container, deposit), ...listChanges(undefined, withdrawal)],
    },
  };
});

export const grantItems = defineAction(ActionId.GRANT_ITEMS, GrantItemsSchema);
export const offerTrade = defineAction(ActionId.OFFER_TRADE, OfferTradeSchema);
export const acceptTrade = defineAction(ActionId.ACCEPT_TRADE, AcceptTradeSchema, (action, view) => {
  const { senderId, offerId } = action;
  const offer = view.findTradeOffer(senderId);
  if (offer?.offerId !== offerId) return {};
  action.expirationTick ||= offer.expirationTick;
  return {
    payload: toBinary(AcceptTradeSchema, action),
    prediction: {
      removals: listChanges(undefined, ...offer.requested),
      additions: listChanges(undefined, ...offer.offered),
      exclusionKey: `trade/${senderId}/${offerId}`,
    },
  };
});
export const cancelTrade = defineAction(ActionId.CANCEL_TRADE, CancelTradeSchema, (action, view) => {
  action.offerId ||=
    view.findTradeOffer(action.senderId)?.offerId ?? (action.recipientId === view.playerId ? NO_OFFER_ID : 0n);
  return { payload: toBinary(CancelTradeSchema, action) };
});
export const craftItems = defineAction(ActionId.CRAFT_ITEMS, CraftItemsSchema);
export const grantItemsToPlayer = defineAction(ActionId.GRANT_ITEMS_TO_PLAYER, GrantItemsToPlayerSchema);
export const igniteExplosive = defineAction(ActionId.IGNITE_EXPLOSIVE, IgniteExplosiveSchema, (action, view) => {
  const intent = expectBlocks(view, action.position);
  const blast = action.position && traceBlast(view, action.position);
  if (!blast) return intent;
  action.blastChecksum ??= blast.checksum;
  // Whether a chest survives depends on its owner and contents, so no special block is predicted.
  const destroyedPositions = blast.blocks
    .filter(
      ({ blockType }) => blockType < FIRST_SPECIAL_TYPE && getBlockProperties(view.content, blockType).isBuildable,
    )
    .map(({ position }) => position);
  const blocks = [...blast.explosives, ...destroyedPositions].map((position) => ({ position, blockType: AIR }));
  const prediction = blast.hasUnloadedBlocks ? {} : { blocks };
  return { ...intent, payload: toBinary(IgniteExplosiveSchema, action), prediction };
});
export const installContainer = defineAction(ActionId.INSTALL_CONTAINER, InstallContainerSchema, (action, view) =>
  expectBlocks(view, action.position),
);
export const installMachine = defineAction(ActionId.INSTALL_MACHINE, InstallMachineSchema, (action, view) =>
  expectBlocks(view, action.position),
);
export const linkMachine = defineAction(ActionId.LINK_MACHINE, LinkMachineSchema, (action, view) =>
  expectBlocks(view, action.machine, ...action.containers),
);
export const triggerExplosion = defineAction(ActionId.TRIGGER_EXPLOSION, TriggerExplosionSchema, (action, view) =>
  expectBlocks(view, ...action.centers),
);
export const transferItems = defineAction(
  ActionId.TRANSFER_ITEMS,
  TransferItemsSchema,
  ({ source, target, items }, view) => ({
    ...expectBlocks(view, source, target),
    prediction: source && target && { removals: listChanges(source, items), additions: listChanges(target, items) },
  }),
);

function expectBlocks(view: VisibleWorld, ...positions: (Position | undefined)[]): Intent {
  return {
    expectedBlocks: positions
      .slice(0, MAX_EXPECTED_BLOCKS)
      .flatMap((position) => (position ? expectBlock(view, position) : [])),
  };
}
