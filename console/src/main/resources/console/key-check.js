// Whether a link's key is one that its query could list. Any other is in no answer, and would seem to be quiet.
import { partsOf } from './format.js';
import { DECIMAL, bitsOf } from './prefixes.js';

const LARGEST = { src_port: 65_535, dst_port: 65_535, proto: 255 };

/** @param field such as `dst_ip`, `dst_ip/24` or `dst_ip/24/56` */
function isAddressOf(text, field) {
  const [, v4Length, v6Length = 2 * v4Length] = field.split('/');
  const address = text.split('/')[0];
  const [bits, length] = [bitsOf(address), address.includes(':') ? v6Length : v4Length];
  if (!bits) return false;
  return v4Length ? text === `${address}/${length}` && !bits.includes('1', length) : text === address;
}

function isPartOf(part, field) {
  if (field.includes('@')) return part !== '';
  return field.includes('_ip') ? isAddressOf(part, field) : DECIMAL.test(part) && part <= (LARGEST[field] ?? 2 ** 32);
}

export function isKeyOf(text, fields) {
  const parts = partsOf(text);
  return parts.length === fields.length && parts.every((part, i) => isPartOf(String(part), fields[i]));
}
