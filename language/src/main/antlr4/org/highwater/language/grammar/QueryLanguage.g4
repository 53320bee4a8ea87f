// The shape of a query. Field names, numbers and addresses are all just words here: they are told
// apart afterwards, where a mistake can be explained better than by "unexpected token".
grammar QueryLanguage;

options { caseInsensitive = true; }

single : query EOF ;

script : (query ';'*)* EOF ;

query
  : SELECT (key=words ranking? | aggregate)
    (FROM source=WORD)?
    (WHERE condition (AND condition)* ranking?)?
    (HAVING measure ('>' | '>=') threshold=amount
      (ELSE otherwise=amount (AT LEAST floor=amount)?)? (OF basis=WORD)?)?
    (OVER duration)?
    (WITHIN epsilon=amount)?
    option*
    end=(';' | EOF) // Inside this rule, so that a mistake's message lists every clause that could come.
  ;

ranking : BY measure ;

duration : WORD WORD? ;

option : DELTA amount | LIMIT amount | KEEP duration | EARLY | NAMED STRING ;

words : WORD (',' WORD)* ;

condition : field=WORD test ;

test
    : (op=('=' | '!=' | '<>') | NOT? IN) values                  # oneOf
    | op=('<' | '<=' | '>' | '>=') WORD                          # comparison
    | BETWEEN low=WORD AND high=WORD                             # between
    | NOT? HAS (flag | '(' flag (',' flag)* ')')                 # namedFlags
    | '&' mask=WORD op=('=' | '!=' | '<>') bits=WORD             # maskedFlags
    ;

values : value | '(' value (',' value)* ')' ;

value : low=WORD ('-' high=WORD)? | STRING ;

flag : NOT? WORD ;

measure : aggregate | WORD ;

aggregate : SUM '(' WORD ')' | COUNT '(' DISTINCT words ')' ;

amount : WORD (percent='%' | RATE_UNIT)? ;

SELECT : 'select' ;
BY : 'by' ;
FROM : 'from' ;
WHERE : 'where' ;
AND : 'and' ;
NOT : 'not' ;
IN : 'in' ;
BETWEEN : 'between' ;
HAS : 'has' ;
HAVING : 'having' ;
SUM : 'sum' ;
COUNT : 'count' ;
DISTINCT : 'distinct' ;
OF : 'of' ;
WITHIN : 'within' ;
DELTA : 'delta' ;
NAMED : 'named' ;
ELSE : 'else' ;
AT : 'at' ;
LEAST : 'least' ;
OVER : 'over' ;
LIMIT : 'limit' ;
KEEP : 'keep' ;
EARLY : 'early' ;

RATE_UNIT : [kmgt]? ('bps' | 'bit/s' | 'pps' | 'pkt/s') ;
WORD : [a-z0-9_.:/]+ | [a-z0-9_.:/]* '@' [a-z0-9_.-]* | [0-9.]+ 'e' [+-] [0-9]+ ;
STRING : '\'' (~['\r\n] | '\'\'')* '\'' ;
COMMENT : '--' ~[\r\n]* -> skip ;
SPACE : [ \t\r\n\u00a0\ufeff]+ -> skip ;

// So that the lexer never fails, and every error is reported by the parser, in order.
STRAY : . ;
