// Whether a link's key is one that its query could list. Any other is in no answer, and would seem to be quiet.
import { partsOf } from './format.js';
import { DECIMAL, bitsOf } from './prefixes.js';

const LARGEST = { src_port: 65_535, dst_port: 65_535, proto: 255 };

/** @param field such as `dst_ip`, `dst_ip/24`, `dst_ip/24/56` or `dst_ip/16..32` */
function isAddressOf(text, field) {
  const [, v4, v6 = v4?.map((length) => 2 * length)] = field.split('/').map((lengths) => lengths.split('..').map(Number));
  const [address, length] = [text.split('/')[0], Number(text.split('/')[1])];
  const [bits, allowed] = [bitsOf(address), address.includes(':') ? v6 : v4];
  if (!bits) return false;
  if (!allowed) return text === address;
  return text === `${address}/${length}` && length >= allowed[0] && length <= allowed.at(-1) && !bits.includes('1', length);
}

function isPartOf(part, field) {
  if (field.includes('@')) return part !== '';
  return field.includes('_ip') ? isAddressOf(part, field) : DECIMAL.test(part) && part <= (LARGEST[field] ?? 2 ** 32);
}

export function isKeyOf(text, fields) {
  const parts = partsOf(text);
  return parts.length === fields.length && parts.every((part, i) => isPartOf(String(part), fields[i]));
}
