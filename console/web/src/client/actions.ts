import { create, toBinary, type DescMessage, type MessageInitShape } from "@bufbuild/protobuf";
import {
  ActionId,
  BreakBlockSchema,
  ExchangeItemsSchema,
  GrantItemsSchema,
  PlaceBlockSchema,
} from "../../generated/wildhearth/game_pb";
import type { Action } from "./edit-window";

function defineAction<Schema extends DescMessage>(actionId: ActionId, schema: Schema) {
  return (fields: MessageInitShape<Schema>): Action => ({
    actionId,
    payload: toBinary(schema, create(schema, fields)),
  });
}

export const placeBlock = defineAction(ActionId.PLACE_BLOCK, PlaceBlockSchema);
export const breakBlock = defineAction(ActionId.BREAK_BLOCK, BreakBlockSchema);
export const exchangeItems = defineAction(ActionId.EXCHANGE_ITEMS, ExchangeItemsSchema);
export const grantItems = defineAction(ActionId.GRANT_ITEMS, GrantItemsSchema);
